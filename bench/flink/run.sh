#!/bin/bash
# Compares retune with Apache Flink on the same cores. `run.sh --help` lists the options, and `run.sh build`
# only builds. It needs a JDK of version 17 and Python 3.11, and fetches Flink's jars (330 MB) with pip.
set -euo pipefail
cd "$(dirname "$0")/../.."
home=target/flink

if [[ ! -d $home/python/pyflink ]]; then
  python3 -m pip install --quiet --no-deps --target $home/python apache-flink-libraries==2.3.0 blake3
fi
cargo build --quiet --release --package retune --package retune-flink-kernels
javac -proc:none -cp "$home/python/pyflink/lib/*" -d $home/classes bench/flink/job/*.java
[[ ${1-} == build ]] || PYTHONPATH=$home/python exec python3 bench/flink/compare.py "$@"
