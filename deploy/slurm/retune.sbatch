#!/bin/bash
#SBATCH --job-name=retune
#SBATCH --ntasks=4
#SBATCH --cpus-per-task=2
#SBATCH --mem-per-cpu=2G
#SBATCH --no-kill
#
# Runs a cluster for as long as the job lasts: a node for each task, and a controller beside this script.
#
#   sbatch --ntasks=200 retune.sbatch PROGRAM [-D name=value]...
#
# The credentials appear in ./retune-JOBID, which every host must be able to see.
# RETUNE names the binary, and RETUNE_DATA a folder on each host's own disk.
set -euo pipefail

retune=${RETUNE:-retune}
keys=$PWD/retune-$SLURM_JOB_ID
restarts=${SLURM_RESTART_COUNT:-0}
data=${RETUNE_DATA:-${TMPDIR:-/tmp}}/retune-data-$SLURM_JOB_ID-$restarts
# So that two jobs can share a host.
port=$((20000 + SLURM_JOB_ID % 5000 * 2))

# A job that is requeued keeps its number, but has lost its nodes' data and may be on other hosts. So it is a new cluster.
if ((restarts > 0)) && [[ -e $keys ]]; then
    mv -T --backup=numbered "$keys" "$keys.before-restart-$restarts"
fi
"$retune" init --dir "$keys" --controllers "$(hostname):$port"
export RETUNE_CLUSTER=$keys/cluster.toml
start_controller() {
    "$retune" controller --dir "$keys/controller" --listen "0.0.0.0:$port" --http "0.0.0.0:$((port + 1))" &
    controller=$!
}
start_controller
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

# Each task is this function. It starts its node again after a crash, and clears up when the job ends.
node() {
    local dir=$2-$SLURM_PROCID
    local memory=${SLURM_MEM_PER_CPU:+$((SLURM_MEM_PER_CPU * SLURM_CPUS_PER_TASK * 3 / 4))MiB}
    trap 'rm -rf "$dir"; exit 0' TERM
    while true; do
        "$1" node --dir "$dir" --name "$SLURMD_NODENAME-$SLURM_PROCID" --listen 0.0.0.0:0 \
            --cores "$SLURM_CPUS_PER_TASK" ${memory:+--memory "$memory"}
        sleep 1
    done
}
# The loss of a task or of a host must not end the others.
srun --cpus-per-task="$SLURM_CPUS_PER_TASK" --no-kill --kill-on-bad-exit=0 --wait=0 --label \
    bash -c "$(declare -f node); node \"\$@\"" node "$retune" "$data" &
nodes=$!

# The end of the job deletes all input. So a controller is started again, unless it has never admitted a node.
check_alive() {
    if ! kill -0 "$controller" 2>/dev/null; then
        ((has_served)) || fail "the controller has ended"
        echo "the controller has ended; starting it again" >&2
        start_controller
    fi
    kill -0 "$nodes" 2>/dev/null || fail "srun has ended, so there are no nodes"
}
fail() {
    echo "error: $1" >&2
    exit 1
}

up=0
has_served=0
while ((up < SLURM_NTASKS && SECONDS < 120)); do
    sleep 1
    check_alive
    up=$("$retune" status --json | grep -c '"state": "up"') || true
    ((up == 0)) || has_served=1
done
((up > 0)) || fail "no node has come up in two minutes"
((up >= SLURM_NTASKS)) || echo "going on with $up of $SLURM_NTASKS nodes" >&2
(($# == 0)) || "$retune" submit "$@"
echo "ready: https://$(hostname):$((port + 1))/"
while sleep 1; do
    check_alive
done
