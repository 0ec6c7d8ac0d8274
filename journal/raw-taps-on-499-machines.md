# Raw taps on 499 machines

**The question.** Do 5.4 billion raw taps load, and refresh, on 512 one-core machines, and what bounds them there?
One machine cannot tell: 512 nodes on it share 32 cores, one file system and no TLS, and its disk holds half of the rows. Sixty-four machines have an eighth of the files and of the holders.
Only 500 machines were to be had, so 499 hold the rows and one is the client.
