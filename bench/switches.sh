#!/bin/bash
# Runs every one-machine case of promise 3, and prints each one's stall, slip and least rate.
#
# usage: bench/switches.sh [CASE]...
#
# All of them take about two hours, and need root, 18 quiet cores and 80 GB of memory. Loads are shares of what the
# slower plan sustains. That is searched for once, unless it is given in MB/s, as in RATES="turned=1500 large=140".
# Reports stay in OUT. The exit status says whether every promise was kept and every target met.
set -uo pipefail
cd "$(dirname "$0")/.."
[[ -v RETUNE ]] || cargo build --quiet --release || exit
retune=${RETUNE:-target/release/retune} out=${OUT:-$(mktemp -d)} status=0
mkdir -p "$out"
declare -A rates
for given in ${RATES:-}; do rates[${given%=*}]=${given#*=}; done

# The scenarios and settings whose sustained rates the loads refer to.
declare -A yardsticks=(
  [turned]="calm --plan corner-turn"
  [turned-avx2]="calm --plan corner-turn"
  [four]="calm --plan corner-turn --nodes 4"
  [large]="switches/large-state-calm"
  [unfused]="switches/large-state-calm --plan unfused"
)

# A name, a load, and a scenario under switches/ with its settings. `own` is the scenario's own load.
cases="
two-hundred          70%turned       two-hundred
two-hundred-avx2     70%turned-avx2  two-hundred
twenty               70%turned       twenty
stop-the-world       70%turned       twenty --stop-the-world
twenty-search        70%turned       twenty-search
chosen               70%turned       chosen
with-updates         70%turned       with-updates
slow-shard           50%turned       slow-shard
too-slow            125%turned       too-slow
large-state          70%large        large-state
large-state-layouts  70%unfused      large-state-layouts
large-state-unfused  70%unfused      large-state-unfused
long-frames          own             long-frames
backlog             100%four         backlog
overloaded           own             overloaded
trailing             own             trailing
trailing-minute      own             trailing-minute
trailing-overloaded  own             trailing-overloaded
$(for file in scenarios/switches/shipped/*.toml; do name=$(basename "$file" .toml) && echo "$name own shipped/$name"; done)
"

bench() {
  local name=$1 scenario=$2
  shift 2
  [[ $name != *-avx2 ]] || local -x RETUNE_KERNELS=avx2
  "$retune" bench "scenarios/$scenario.toml" --seed "${SEED:-1}" --json --timeline "$@" \
    > "$out/$name.json" 2> "$out/$name.log" < /dev/null
}

# Short trials are enough for a yardstick. They can only overrate it, which makes the load heavier.
find_rate() {
  bench "$1" ${yardsticks[$1]} --rate sustained --no-tuner --warm-up 5 --hold 10
  rates[$1]=$(jq -e '.rate / 1e6 | floor' "$out/$1.json") || { cat "$out/$1.log"; exit 1; }
  echo "$1 sustains ${rates[$1]} MB/s"
}

summary='
def spread(f; scale): map(f // empty | . * scale | round)
  | if length > 0 then "\(.[length / 2 | floor])/\(.[-1])" else "-" end;
def figures: "stall \(sort_by(.stall) | spread(.stall; 1e3)) slip \(sort_by(.slip) | spread(.slip; 1e3))"
  + " rate \(sort_by(.least_rate) | reverse | spread(.least_rate; 100))";
[ "\(.offered_rate / 1e6 | round) MB/s",
  if .switches == [] then "stall \(.longest_stall * 1e3 | round)"
  else "\(.switches | length) switches: \(.switches | figures)",
    (.switches | map(.without_switch // empty) | select(length > 0) | "without: \(figures)") end,
  (.promises[] | select(.outcome == "broken") | "BROKE \(.number)"),
  (.expectations[] | select(.met | not) | "MISSED \(.what)")
] | join(", ")'

sed -n '/^model name/ { s/.*: //p; q }' /proc/cpuinfo
echo "median/worst of stall and slip in ms, and of least rate in %"
for name in ${*:-$(cut -d' ' -f1 <<< "$cases")}; do
  read -r _ load scenario settings < <(grep "^$name " <<< "$cases") || { echo "there is no case $name" >&2; exit 2; }
  if [[ $load == *%* ]]; then
    [[ -v rates[${load#*%}] ]] || find_rate "${load#*%}"
    load=$((${rates[${load#*%}]} * ${load%\%*} / 100))MB/s
  fi
  [[ $load == own ]] && load=
  bench "$name" "switches/$scenario" ${load:+--rate "$load"} $settings || [[ $name == stop-the-world ]] || status=1
  echo "$name: $(jq -er "$summary" "$out/$name.json" || cat "$out/$name.log")"
done
exit $status
