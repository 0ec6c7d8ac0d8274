#!/bin/bash
# Starts a cluster in the allocation, runs one fit on it, and removes the cluster.
#
#     sbatch --nodes 16 fit.sbatch SHARED_FOLDER INPUT... --modes ... --rank 32 --out RESULT
#
# SHARED_FOLDER holds the input and the result. The other arguments are those of `elastic-cp fit`.
#SBATCH --job-name=elastic-cp
#SBATCH --exclusive
#SBATCH --mem=0
set -euo pipefail

shared=$(realpath -e "${1:?name the folder that holds the input and the result}")
shift
mapfile -t machines < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
if ((${#machines[@]} == 1)); then
    TMPDIR=${ELASTIC_CP_SCRATCH:-${TMPDIR:-/tmp}} exec elastic-cp fit "$@"
fi
# The job ends with the first machine anyway, since that runs this script.
ledger=${machines[0]}:${ELASTIC_CP_LEDGER_PORT:-7380}

# The keys must reach every machine, and stay out of the folder that jobs may read.
private=$(mktemp -d "${ELASTIC_CP_KEYS_IN:-$HOME}/elastic-cp-job-$SLURM_JOB_ID.XXXXXX")
cluster=$private/cluster.json
clean_up() {
    scancel --quiet --signal=TERM "$SLURM_JOB_ID" || true
    wait
    rm -rf "$private"
}
trap clean_up EXIT
trap 'exit 143' TERM
elastic-cp cluster init "$cluster" --ledger "$ledger" --data-folder "$shared" \
    --node-port "${ELASTIC_CP_NODE_PORT:-7400}" >/dev/null

# Each machine removes its own files, since no new step can start once the job is cancelled.
serve() {
    local data node
    data=$(mktemp -d "${ELASTIC_CP_SCRATCH:-${TMPDIR:-/tmp}}/elastic-cp-$SLURM_JOB_ID.XXXXXX") || exit
    elastic-cp node --cluster "$1" --data-dir "$data" --machine "$SLURMD_NODENAME" --grace 0 &
    node=$!
    trap '{ kill -KILL $node; wait $node; } 2>/dev/null' TERM
    wait $node
    # Its nodes and its etcd end with it, but may write for another moment.
    sleep 1
    rm -rf "$data"
}
export -f serve
nodes_log=slurm-$SLURM_JOB_ID-nodes.out
srun --whole --ntasks-per-node=1 --ntasks="${#machines[@]}" --export=ALL --no-kill \
    --output="$nodes_log" bash -c 'serve "$1"' serve "$cluster" &

# A fit would begin on the first two machines. It does without those that take over two minutes.
while ((SECONDS < 120)); do
    kill -0 $! 2>/dev/null || { echo "no machine could start its nodes; see $nodes_log" >&2; exit 1; }
    up=$(elastic-cp status --cluster "$cluster" --json 2>/dev/null | grep -o '"machine": *"[^"]*"' | sort -u | wc -l) || true
    ((up < ${#machines[@]})) || break
    sleep 1
done
elastic-cp fit "$@" --cluster "$cluster"
