#!/bin/bash
# Measures the least processor time that a GB of the main job can take on this machine: the chain's kernels
# alone, plus receiving and syncing two copies.
#
# usage: bench/floor.sh YARDSTICKS
#
# YARDSTICKS is a folder with chain_ceiling.cpp and two_copies.cpp. The disk is that of TMPDIR. The run takes
# about a minute and a half, 6 GB of memory and 2 GB of disk, and wants four quiet cores.
set -euo pipefail
yardsticks=$(realpath "${1:?name the folder that holds chain_ceiling.cpp and two_copies.cpp}")
cd "$(dirname "$0")/.."

disk=$(mktemp -d) memory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$disk" "$memory"' EXIT

g++ -O2 -std=c++20 -msse4.2 -pthread "$yardsticks/two_copies.cpp" -o "$disk/two_copies"
yardstick=()
if grep -q avx512_vnni /proc/cpuinfo; then
  yardstick=("$disk/chain_ceiling")
  g++ -O3 -march=icelake-server -mprefer-vector-width=512 "$yardsticks/chain_ceiling.cpp" -o "$yardstick"
fi
cargo run --quiet --release --package retune-stages --example chain -- "${yardstick[@]}" > "$disk/rates"

for ring in {"$disk","$memory"}/ring{0,1}; do
  dd if=/dev/zero of="$ring" bs=1M count=1024 conv=fsync status=none
done
for _ in 1 2 3; do
  (cd "$disk" && ./two_copies direct 0) >> "$disk/on-disk"
  (cd "$memory" && "$disk/two_copies" buf 0) >> "$disk/in-memory"
done

# Each of these prints core-seconds per GB: the median, the best and the worst.
kernels() { awk -v row="$1" '$0 ~ row { print 1e3 / $(NF-2), 1e3 / $(NF-1), 1e3 / $(NF-3); exit }' "$disk/rates"; }
copies() { awk '{ print $6 }' "$disk/$1" | sort -n | xargs | awk '{ print $2, $1, $3 }'; }
row() { printf '%-36s%7.2f%7.2f%7.2f\n' "$@"; }
sum() { echo "$@" | awk '{ print $1 + $4, $2 + $5, $3 + $6 }'; }

sed -n '/^model name/ { s/.*: //p; q }' /proc/cpuinfo
printf '%-36s%7s%7s%7s\n' "core-seconds per GB" median best worst
declare -A chain=([our]=$(kernels ', 16 sources  ') ["the yardstick's"]=$(kernels '^yardstick'))
for place in on-disk in-memory; do
  row "two copies ${place/-/ }" $(copies $place)
done
for whose in our "the yardstick's"; do
  if [[ -z ${chain[$whose]} ]]; then
    echo "$whose kernels need AVX-512 VNNI, which this processor lacks"
    continue
  fi
  row "$whose kernels" ${chain[$whose]}
  for place in on-disk in-memory; do
    row "  floor ${place/-/ }" $(sum ${chain[$whose]} $(copies $place))
  done
done
