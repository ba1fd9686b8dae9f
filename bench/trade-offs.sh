#!/bin/bash
# Runs the undisturbed main job at one rate under each layout and length of frame, and prints what each costs.
#
# usage: bench/trade-offs.sh [RATE]
#
# It takes about five minutes, 16 quiet cores and 50 GB of memory.
set -euo pipefail
cd "$(dirname "$0")/.."
[[ -v RETUNE ]] || cargo build --quiet --release
retune=${RETUNE:-target/release/retune} rate=${1:-800MB/s} scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

printf '%-12s %7s %7s %7s %10s %8s  %s\n' layout frame p50 p99 core-s/GB network shortfalls
while read -r layout frame; do
  { echo "frame = $frame"; cat programs/kestrel.toml; } > "$scratch/program.toml"
  printf 'extends = "%s"\nprogram = "program.toml"\n' "$PWD/scenarios/calm.toml" > "$scratch/scenario.toml"
  "$retune" bench "$scratch/scenario.toml" --plan "$layout" --no-tuner --rate "$rate" --warm-up 4 --hold 10 --json |
    python3 -c '
import json, sys
it = json.load(sys.stdin)
row = (*sys.argv[1:], it["delay"]["p50"], it["delay"]["p99"], it["cpu_per_gb"], it["network_per_byte"], "; ".join(it["shortfalls"]))
print("%-12s %7s %7.2f %7.2f %10.2f %8.2f  %s" % row)' "$layout" "$frame"
done <<END
dealt        65536
held-turn    65536
corner-turn  65536
dealt        16384
dealt       131072
corner-turn  16384
END
