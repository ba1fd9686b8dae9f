#!/bin/bash
# Times the standard chain: each kernel variant on one core, and then 16 threads against one.
#
# usage: bench/chain.sh [YARDSTICK]
#
# YARDSTICK is a program to take turns with, or its C++ source. Run as `YARDSTICK 256 64`, it must print
# "chain N MB/s". The whole run takes a few minutes and 6 GB of memory.
set -euo pipefail
yardstick=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."

if [[ $yardstick == *.cpp ]]; then
  mkdir -p target
  g++ -O3 -march=icelake-server -mprefer-vector-width=512 "$yardstick" -o target/yardstick
  yardstick=target/yardstick
fi
cargo run --quiet --release --package retune-stages --example chain -- ${yardstick:+"$yardstick"}
cargo run --quiet --release --package retune-exec --example threads -- programs/kestrel.toml 16
