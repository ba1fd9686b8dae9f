#!/bin/bash
# One machine's share of a benchmark on many. Run the same command on all of them at once, with whatever starts
# commands there (srun, pdsh, ansible). README.md beside this file has the settings and a whole run.
#
#   machine.sh up | down
#   machine.sh trial NAME LEAD SCENARIO [FLAG...]    starts LEAD seconds after submitting; flags as for `retune bench`
#   machine.sh harm NAME kill|pause|slow WHO FROM [UNTIL]    beside a trial; times count from its start
#   machine.sh raw NAME SECONDS    raw TCP from the sources' machines to the nodes', in MB/s
#   machine.sh check NAME [CONDUCTOR_RECORD]
#   machine.sh pack NAME FOLDER
set -eu

read -ra hosts <<<"${HOSTS:?list the machines, in the same order everywhere}"
: "${ME:?give the place of this machine in HOSTS, from 0}" "${KEYS:?name the folder that retune init wrote}"
: "${STORE:?name a folder for data}" "${WORK:=/dev/shm/retune-bench}" "${RETUNE:=retune}"
: "${SERVING:=0-$((${#hosts[@]} - 1))}" "${FEEDING:=$SERVING}" "${READING:=$FEEDING}"
: "${CONTROLLING:=0-2}" "${CONDUCTING:=${READING##*[-,]}}" "${NODES_EACH:=1}" "${NODE_FLAGS:=}"
: "${FEED_KEY:=cluster.toml}"

retune=("$RETUNE" -c "$KEYS/cluster.toml")
mkdir -p "$WORK/logs" "$WORK/pids"

# The machines of a list such as 0-7,9,12-15, one on each line.
each() {
    local span
    for span in ${1//,/ }; do seq "${span%-*}" "${span#*-}"; done
}

# The numbers below COUNT that fall to this machine, when they are dealt over a LIST of machines.
mine() {
    local place
    for place in $(each "$2" | grep -nx "$ME" | cut -d: -f1); do seq $((place - 1)) "$(each "$2" | wc -l)" $(($1 - 1)); done
}

# Starts a process under a name, unless it is running. So `up` also mends a machine after a crash.
launch() {
    local name=$1
    shift
    if [[ -e $WORK/pids/$name ]] && kill -0 "$(<"$WORK/pids/$name")" 2>/dev/null; then return; fi
    "$@" >>"$WORK/logs/$name.log" 2>&1 </dev/null &
    echo $! >"$WORK/pids/$name"
}

up() {
    local members='' urls='' index port=7401
    ulimit -n "$(ulimit -Hn)"
    for index in 0 1 2; do
        members+=",etcd$index=http://${hosts[index]}:2380" urls+=",http://${hosts[index]}:2379"
    done
    if ((ME < 3)); then
        launch "etcd$ME" etcd --name "etcd$ME" --data-dir "$STORE/etcd" --pre-vote --initial-cluster "${members#,}" \
            --listen-client-urls http://0.0.0.0:2379 --advertise-client-urls "http://${hosts[ME]}:2379" \
            --listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls "http://${hosts[ME]}:2380" \
            --logger zap --log-level warn
    fi
    for index in $(mine 3 "$CONTROLLING"); do
        launch "controller$index" "${retune[@]}" controller --name "controller$index" --listen 0.0.0.0:7400 --etcd "${urls#,}"
    done
    for index in $(mine $((NODES_EACH * $(each "$SERVING" | wc -l))) "$SERVING"); do
        # shellcheck disable=SC2086
        launch "node$index" "${retune[@]}" node --name "node$index" --dir "$STORE/node$index" --host "${hosts[ME]}" \
            --listen "0.0.0.0:$port" --advertise "${hosts[ME]}:$port" $NODE_FLAGS
        port=$((port + 1))
    done
}

down() {
    local file
    for file in "$WORK"/pids/*; do
        if [[ -e $file ]]; then kill -KILL "$(<"$file")" 2>/dev/null || true; fi
        rm -f "$file"
    done
}

# Commands do not reach all machines at once, so the conductor picks the start, and leaves it in etcd.
# Before that it runs the command that follows NAME and LEAD, if there is one.
agree_on_start() {
    local etcd=http://${hosts[ME % 3]}:2379/v3/kv key value='' deadline=$((SECONDS + 180))
    key=$(printf 'bench/%s' "$1" | base64)
    if ((ME == CONDUCTING)); then
        "${retune[@]}" stop --discard-unread >/dev/null 2>&1 || true
        "${@:3}" >&2 || return
        curl -sf -o /dev/null "$etcd/put" -d "{\"key\":\"$key\",\"value\":\"$(echo $((EPOCHSECONDS + $2)) | base64)\"}"
    fi
    until value=$(curl -sf -m 10 "$etcd/range" -d "{\"key\":\"$key\",\"serializable\":true}" | grep -oP '"value":"\K[^"]+'); do
        ((SECONDS < deadline)) || { echo "the conductor has named no start" >&2 && return 1; }
        sleep $((1 + ${#hosts[@]} / 500))
    done
    base64 -d <<<"$value"
}

# Clients would wait for ever on a run that has gone wrong.
conduct() {
    "$@" || "${retune[@]}" stop --discard-unread
}

# Returns when this machine's clients have finished.
trial() {
    local folder=$WORK/$1 start clients role file watched=()
    mkdir "$folder"
    ulimit -n "$(ulimit -Hn)"
    start=$(agree_on_start "$1" "$2" "${retune[@]}" bench "${@:3}" --records "$folder" --role submitter)
    shift 2
    printf '%s\n' "$@" >"$folder/arguments"
    echo "$start" >"$folder/start"
    local bench=(bench "$@" --records "$folder" --start "$start" --role)
    local part=("${retune[@]}" "${bench[@]}")
    if ((ME == CONDUCTING)); then launch conductor conduct "${part[@]}" conductor --submitted; fi
    clients=$("${part[@]}" clients)
    for role in $(mine "$(grep -c source <<<"$clients")" "$FEEDING" | sed s/^/source/) \
        $(mine "$(grep -c consumer <<<"$clients")" "$READING" | sed s/^/consumer/); do
        if [[ $role == source* ]]; then file=$FEED_KEY; else file=cluster.toml; fi
        launch "$role" "$RETUNE" -c "$KEYS/$file" "${bench[@]}" "$role" --host "${hosts[ME]}"
    done
    for file in "$WORK"/pids/*[0-9]; do
        if [[ -e $file ]]; then watched+=(--watch "${file##*/}=$(<"$file")"); fi
    done
    if ((${#watched[@]})); then
        launch meter "${part[@]}" meter "${watched[@]}" ${INTERFACE:+--interface "$INTERFACE"}
        launch disturber "${part[@]}" disturber "${watched[@]}"
    fi
    local watcher
    python3 "${0%/*}/spent.py" watch "$WORK/pids" >"$folder/spent.json" </dev/null &
    watcher=$! && disown
    wait
    kill "$watcher"
    rm -f "$WORK"/pids/{source,consumer,conductor,meter,disturber}*
}

until_second() {
    sleep "$(awk "BEGIN { left = $1 - $EPOCHREALTIME; print (left > 0 ? left : 0) }")"
}

# Lets a process run for so many hundredths of each 50 ms, until a time.
throttle() {
    local pid=$1 stopped=$((500 - 5 * $2))
    while ((EPOCHSECONDS < $3)); do
        if ((stopped)); then kill -STOP "$pid" && sleep "${stopped}e-4" && kill -CONT "$pid"; fi
        sleep "$((500 - stopped))e-4"
    done
}

# WHO may be a pattern, such as 'node*[05]'. Each machine harms those of its processes that match.
harm() {
    local start file
    until [[ -s $WORK/$1/start ]]; do sleep 1; done
    start=$(<"$WORK/$1/start")
    until_second $((start + $4))
    for file in $(compgen -G "$WORK/pids/$3"); do harm_one "$1" "$2" "${file##*/}" "${@:4}" & done
    wait
}

# Notes what it does in the record.
harm_one() {
    local folder=$WORK/$1 how=$2 who=$3 pid
    pid=$(<"$WORK/pids/$who")
    note() { echo "{\"at\":$1,\"event\":{$2}}" >>"$folder/harm-$who.jsonl"; }
    note_speed() { note "$1" "\"slowed\":{\"who\":\"$who\",\"speed\":${2}e-2,\"sudden\":$3}"; }
    case $how in
    slow)
        note_speed "$4" 40 true
        throttle "$pid" 40 $((start + $5))
        note_speed "$5" 100 true
        ;;
    kill | pause)
        local fault="\"fault\":$4,\"on\":[\"$who\"]"
        note "$4" "\"fault_began\":{$fault,\"kind\":{\"kind\":\"$how\"}}"
        if [[ $how == kill ]]; then kill -KILL "$pid" && rm "$WORK/pids/$who"; else kill -STOP "$pid"; fi
        (($# > 4)) || return 0
        until_second $((start + $5))
        if [[ $how == kill ]]; then up; else kill -CONT "$pid"; fi
        note "$5" "\"fault_ended\":{$fault}"
        ;;
    esac
}

raw() {
    local start index receivers=() senders=()
    start=$(agree_on_start "$1" "${LEAD:-8}")
    for index in $(each "$SERVING"); do receivers+=("${hosts[index]}"); done
    for index in $(each "$FEEDING"); do senders+=("${hosts[index]}"); done
    python3 "${0%/*}/raw_tcp.py" "${hosts[ME]}" "$start" "$2" --receivers "${receivers[@]}" --senders "${senders[@]}"
}

check() {
    local folder=$WORK/$1 arguments
    mapfile -t arguments <"$folder/arguments"
    mkdir -p "$folder/answers"
    if (($# > 1)); then grep '"epoch"' "$2" >"$folder/answers/cuts.jsonl" || true; fi
    "$RETUNE" bench "${arguments[@]}" --records "$folder/answers" --role checker --share "$ME/${#hosts[@]}"
    rm -f "$folder/answers/cuts.jsonl"
}

# A source writes two lines for every frame, which is gigabytes on a large cluster. The judge reads only the
# acknowledgements, and keeping the last in each 50 ms can only make the others look later than they were.
thin() {
    awk -F '[:,]' '
        /"sent"/ { next }
        { slot = /"acknowledged"/ ? int($2 * 20) " of slice " $6 : "other" NR }
        NR > 1 && slot != held_slot && held != "" { print held }
        { held = $0; held_slot = slot }
        END { if (held != "") print held }'
}

pack() {
    local folder=$WORK/$1 packed=$WORK/packed/$1/machine$ME file
    mkdir -p "$packed" "$2"
    for file in "$folder"/*.jsonl "$folder"/answers/*.jsonl; do
        [[ -e $file ]] || continue
        # Digits below a tenth of a millisecond would be most of the archive.
        thin <"$file" | sed -E 's/^(\{"at":-?[0-9]+\.[0-9]{4})[0-9]+,/\1,/' >"$packed/${file##*/}"
    done
    cp "$folder"/{arguments,start,spent.json} "$packed"
    for file in $(compgen -G "$WORK/logs/node*"); do python3 "${0%/*}/spent.py" fold "$file"; done >"$packed/frames.json"
    for file in "$WORK"/logs/*; do
        if [[ -s $file ]]; then grep -v TRACE "$file" | tail -n 300 >"$packed/${file##*/}"; fi
    done
    tar -C "$WORK/packed" -cJf "$2/$1-machine$ME.tar.xz" "$1"
    rm -r "$WORK/packed"
}

case ${1-} in
up | down | raw | trial | harm | check | pack) "$@" ;;
*) sed -n '2,10s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
