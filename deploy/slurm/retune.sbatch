#!/bin/bash
#SBATCH --job-name=retune
#SBATCH --ntasks=4
#SBATCH --cpus-per-task=2
#SBATCH --no-kill
#
# Runs a cluster for as long as the job lasts: a node for each task, and a controller beside this script.
#
#   sbatch --ntasks=200 --mem-per-cpu=2G retune.sbatch PROGRAM [-D name=value]...
#
# The credentials appear in ./retune-JOBID, which every host must be able to see.
# RETUNE names the binary, and RETUNE_DATA a folder on each host's own disk.
#
# If this script or its host dies, the nodes keep their folders. A new job goes on with them:
#
#   RETUNE_RESUME=retune-JOBID sbatch --ntasks=200 --mem-per-cpu=2G --nodelist=THE_SAME_HOSTS retune.sbatch
set -euo pipefail

retune=${RETUNE:-retune}
keys=$PWD/retune-$SLURM_JOB_ID
restarts=${SLURM_RESTART_COUNT:-0}
data=${RETUNE_DATA:-${TMPDIR:-/tmp}}/retune-data-$SLURM_JOB_ID-$restarts
mirror=${data%/*}/retune-mirror-$SLURM_JOB_ID-$restarts
# So that two jobs can share a host.
port=$((20000 + SLURM_JOB_ID % 5000 * 2))

# A faulty program must fail the job now, while there is no input. Status 2 is for an option that only `submit` knows.
(($# == 0)) || "$retune" check "$@" >/dev/null || (($? == 2))

fail() {
    echo "error: $1" >&2
    exit 1
}
newcomers=
if [[ -n ${RETUNE_RESUME:-} ]]; then
    keys=$(realpath "$RETUNE_RESUME")
    [[ -e $keys/folders ]] || fail "$keys is not the folder of a job that has left its data"
    ! timeout 3 "$retune" -c "$keys/cluster.toml" status &>/dev/null || fail "the cluster of $keys is still running"
    source "$keys/folders"
    sed -i "s/^controllers = .*/controllers = [\"$(hostname):$port\"]/" "$keys"/{cluster,control,feed,read,watch}.toml
    newcomers=$SLURM_JOB_ID.$restarts.
else
    # A job that is requeued keeps its number, but may be on other hosts. So it is a new cluster.
    if ((restarts > 0)) && [[ -e $keys ]]; then
        mv -T --backup=numbered "$keys" "$keys.before-restart-$restarts"
    fi
    "$retune" init --dir "$keys" --controllers "$(hostname):$port"
    declare -p data mirror >"$keys/folders"
fi
export RETUNE_CLUSTER=$keys/cluster.toml
start_controller() {
    "$retune" controller --dir "$keys/controller" --mirror "$mirror" --listen "0.0.0.0:$port" --http "0.0.0.0:$((port + 1))" &
    controller=$!
}
start_controller
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

# A controller that has lost its mirror answers only once it has heard the nodes.
until [[ -n $newcomers ]] || "$retune" status &>/dev/null; do
    kill -0 "$controller" 2>/dev/null || fail "the controller has ended"
    ((SECONDS < 120)) || fail "the controller has not answered in two minutes"
    sleep 1
done
# The first task removes this before it starts its node. So if we can remove it, there is no input.
unused=$keys/no-node-yet
mkdir -p "$unused"

# The end of the job stops the stream, so from here on no failure may end it, not even that of an `echo`.
set +euo pipefail
trap : HUP PIPE XFSZ USR1 USR2

# Slurm also ends a job whose script has died, and its tasks cannot tell that from `scancel` or the time limit. So they
# delete their folders only if this script has lived to see the end, which it shows by making this file.
ended=$keys/ended-$SLURM_JOB_ID-$restarts
end_with_the_job() {
    has_job_ended || return
    touch "$ended"
    kill "$controller" 2>/dev/null
    wait "$controller"
    rm -rf "$mirror"
    exit 0
}

# Each task is this function. It starts its node again whenever that ends, and clears up when the job ends.
node() {
    local retune=$1 data=$2 unused=$3 ended=$4 newcomers=$5 dir tasks memory
    dir=$(own_folder)
    tasks=$(tasks_on_this_host)
    # Slurm sets at most one of the two, and a 0 stands for all that the host has.
    local mebibytes=$((SLURM_MEM_PER_NODE ? SLURM_MEM_PER_NODE / tasks : SLURM_MEM_PER_CPU * SLURM_CPUS_PER_TASK))
    ((mebibytes)) && memory=$((mebibytes * 3 / 4))MiB
    trap 'if has_job_ended; then clear_up; exit 0; fi' TERM
    rmdir "$unused" 2>/dev/null
    while true; do
        "$retune" node --dir "$dir" --name "$SLURMD_NODENAME-${dir##*-}" --listen 0.0.0.0:0 \
            --sharing "$tasks" --cores "$SLURM_CPUS_PER_TASK" ${memory:+--memory "$memory"}
        sleep 1
    done
}
# A job that resumes another shares out the folders that each host has kept, since its tasks may be numbered otherwise.
own_folder() {
    local kept=() blocks
    for blocks in "$data"-*/blocks; do
        [[ -n $newcomers && -e $blocks && $blocks != "$data-$newcomers"* ]] && kept+=("${blocks%/blocks}")
    done
    echo "${kept[SLURM_LOCALID]:-$data-$newcomers$SLURM_PROCID}"
}
# Slurm gives a task 30 s to end, unless the site has set another time.
clear_up() {
    for _ in {1..20}; do
        # To list the folder makes NFS look again.
        ls "${ended%/*}" >/dev/null
        [[ -e $ended ]] && rm -rf "$dir" && return
        sleep 0.5
    done
    echo "the job's script has died, so $dir is kept; go on with RETUNE_RESUME=${ended%/*}, or delete it" >&2
}
# Slurm lists the hosts' tasks as in "4(x2),1", for two hosts with four and then one with one.
tasks_on_this_host() {
    local list=${SLURM_STEP_TASKS_PER_NODE:-$SLURM_NTASKS} hosts=0 item tasks repeats
    for item in ${list//,/ }; do
        IFS='(x)' read -r tasks _ repeats <<<"$item"
        (((hosts += ${repeats:-1}) > SLURM_NODEID)) && break
    done
    echo "$tasks"
}
# A signal does not prove it, since one may be sent to a task or a step alone.
# One job of an array has the array's own number, for which `squeue` lists the others too.
has_job_ended() {
    squeue --noheader --states=all --jobs="$SLURM_JOB_ID" --format='%A %T' |
        grep -qE "^$SLURM_JOB_ID .*(COMPLET|CANCELLED|TIMEOUT|DEADLINE|FAIL|PREEMPTED|OUT_OF_MEMORY|REQUEUE|PENDING)"
}
start_nodes() {
    # The loss of a task or of a host must not end the others. Without --export, srun would obey that of sbatch.
    srun --export=ALL --cpus-per-task="$SLURM_CPUS_PER_TASK" --no-kill --kill-on-bad-exit=0 --wait=0 --label \
        bash -c "$(declare -f node own_folder clear_up tasks_on_this_host has_job_ended); node \"\$@\"" \
        node "$retune" "$data" "$unused" "$ended" "$newcomers" &
    nodes=$!
}
submit_when_up() {
    local up=0
    until ((up >= SLURM_NTASKS || up > 0 && SECONDS >= 120)); do
        sleep 1
        up=$("$retune" status --json | grep -c '"state": "up"')
    done
    ((up >= SLURM_NTASKS)) || echo "going on with $up of $SLURM_NTASKS nodes" >&2
    if (($# == 0)) || "$retune" submit "$@"; then
        echo "ready: https://$(hostname):$((port + 1))/"
    else
        echo "submit failed, but the cluster stays up: use it by hand, or scancel $SLURM_JOB_ID" >&2
    fi
}

trap end_with_the_job TERM
start_nodes
submit_when_up "$@" &
while true; do
    sleep 1
    if ! kill -0 "$controller" 2>/dev/null; then
        echo "the controller has ended; starting it again" >&2
        start_controller
    fi
    if ! kill -0 "$nodes" 2>/dev/null; then
        rmdir "$unused" 2>/dev/null && fail "srun has ended, and never started a node"
        echo "srun has ended; starting it again" >&2
        # Each try is a request to Slurm's own controller, which the whole site shares.
        sleep 5
        start_nodes
    fi
done
