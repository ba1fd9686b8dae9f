#!/bin/bash
# Takes the figures of docs/guarantees.md about failures, and prints one line for each. switches.sh has the others.
#
# usage: bench/promises.sh [FIGURE]...
#
# All of them take over an hour, and need root, 20 quiet cores and 80 GB of memory. Loads are shares of what a plan
# sustains undisturbed. That is searched for once, unless it is given in MB/s, as in RATES="dealt=2500 turned=1500".
# Reports and records stay in OUT. The exit status says whether every promise was kept and every target met.
set -uo pipefail
cd "$(dirname "$0")/.."
[[ -v RETUNE ]] || cargo build --quiet --release || exit
retune=${RETUNE:-target/release/retune} out=${OUT:-$(mktemp -d)} status=0
declare -A rates
for given in ${RATES:-}; do rates[${given%=*}]=${given#*=}; done

# The scenarios and settings whose sustained rates the loads refer to.
declare -A yardsticks=(
  [dealt]="calm --plan dealt"
  [turned]="calm --plan corner-turn"
)

# A name, the load, a scenario and its settings.
figures="
kill                70%dealt   faults/kill
kill-search         70%dealt   faults/kill-search
kill-at-95          95%dealt   faults/kill
hedging             70%dealt   faults/hedging
second-node         20%dealt   faults/second-node
both-copies         30%dealt   faults/both-copies
no-controllers     150MB/s     faults/no-controllers
no-etcd            150MB/s     faults/no-etcd
overload            70%dealt   faults/overload
rolling-restart     70%dealt   faults/rolling-restart
everything-killed   20%dealt   faults/everything-killed
in-switches         40%turned  faults/in-switches
disks               30%dealt   faults/disks
network             40%dealt   faults/network
control             40%dealt   faults/control
clients             40%dealt   faults/clients
"
# These are only for comparison, so what they miss does not count.
controls=" kill-at-95 "

bench() {
  local name=$1 rate=$2 scenario=$3
  shift 3
  mkdir -p "$out" && rm -rf "${out:?}/$name"
  "$retune" bench "scenarios/$scenario.toml" --seed "${SEED:-1}" --rate "$rate" --json --timeline \
    --records "$out/$name" "$@" > "$out/$name.json" 2> "$out/$name.log" < /dev/null
}

# Short trials are enough for a yardstick. They can only overrate it, which makes the load heavier.
find_rate() {
  bench "$1" sustained ${yardsticks[$1]} --no-tuner --warm-up 5 --hold 15
  rates[$1]=$(jq -e '.rate / 1e6 | floor' "$out/$1.json") || { cat "$out/$1.log"; exit 1; }
  echo "$1 sustains ${rates[$1]} MB/s"
}

summary='
def ms: . * 1e3 | round;
def spread(f): map(f) | sort | "\(.[length / 2 | floor] | ms)/\(.[-1] | ms)";
[ "\(.offered_rate / 1e6 | round) MB/s", "delay \(.delay.p99 | ms)/\(.delay.max | ms)", "stall \(.longest_stall | ms)",
  "refused \(.refused_bytes / 1e6 | round) MB", "memory \(.peak_memory / 1e6 | round) MB x\(.memory_creep // 0 | ms / 1e3)",
  (.repeated_work // 0 | select(. >= 0.001) | "repeated \(ms / 10)%"),
  (.switches | map(select(.requested)) | select(length > 0)
    | "\(length) switches: stall \(spread(.stall)) slip \(spread(.slip // 0)) least rate \(map(.least_rate // 1) | min * 100 | floor)% takeover \(spread(.takeover))"),
  (.faults | select(length > 0) | "recovery \(map(.recovery) | max | ms)",
    (map(.restored // empty) | select(length > 0) | "restored \(max | ms)")),
  (.promises[] | select(.outcome == "broken") | "BROKE \(.number)"),
  (.expectations[] | select(.met | not) | "MISSED \(.what)")
] | join(", ")'

sed -n '/^model name/ { s/.*: //p; q }' /proc/cpuinfo
echo "milliseconds: p99/worst of delays, median/worst of switches"
for name in ${*:-$(cut -d' ' -f1 <<< "$figures")}; do
  read -r _ load scenario < <(grep "^$name " <<< "$figures") || { echo "there is no figure $name" >&2; exit 2; }
  if [[ $load == *%* ]]; then
    [[ -v rates[${load#*%}] ]] || find_rate "${load#*%}"
    load=$((${rates[${load#*%}]} * ${load%\%*} / 100))MB/s
  fi
  bench "$name" "$load" $scenario || [[ $controls == *" $name "* ]] || status=1
  echo "$name: $(jq -er "$summary" "$out/$name.json" || cat "$out/$name.log")"
done
exit $status
