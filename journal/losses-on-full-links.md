# Lost packets on full links

**The question.** On 16 capped machines 17% of the bytes that were sent never arrived, and one machine could hardly send while the others filled its link. How long is the queue of such a link, and does a budget that answers losses end the stalls?
One machine cannot tell, since its modelled links never showed them. Three small machines measure the queue, and the 16 then run the job.
