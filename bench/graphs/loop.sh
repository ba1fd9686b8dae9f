#!/usr/bin/env bash
# Times loop.toml on one thread and on eight one-core nodes, in turn, and compares their outputs.
# usage: bench/graphs/loop.sh [TOKENS] [-D name=value]...
set -euo pipefail
retune=${RETUNE:-target/release/retune} program=$(dirname "$0")/loop.toml tokens=${1:-8192}
shift || true
folder=$(mktemp -d) cluster=("$retune" -c "$folder/cluster/cluster.toml")
trap '"$retune" down --dir "$folder/cluster" >/dev/null; rm -rf "$folder"' EXIT
"$retune" up --nodes 8 --cores 1 --dir "$folder/cluster" >/dev/null

TIMEFORMAT='%R s (processor %U s)'
for _ in 1 2 3; do
    python3 -c "import numpy as n; n.save('$folder/x.npy', n.random.rand($tokens, 64).astype('f4'))"
    printf 'one thread   '
    time "$retune" run "$program" "$@" --threads 1 --input "x=$folder/x.npy" --output "y=$folder/one.npy"
    "${cluster[@]}" submit "$program" "$@" >/dev/null
    printf 'eight nodes  '
    TIMEFORMAT='%R s'
    time {
        "${cluster[@]}" feed x --from "$folder/x.npy" --close >/dev/null &
        "${cluster[@]}" read y --to "$folder/eight.npy" --force >/dev/null
        wait
    }
    TIMEFORMAT='%R s (processor %U s)'
    python3 -c "import numpy as n; assert n.load('$folder/one.npy').tobytes() == n.load('$folder/eight.npy').tobytes()"
    "${cluster[@]}" stop >/dev/null
done
