"""The stages that `cargo run --release -p retune-lang --example speed` times. loops.c has the same loops."""

from retune.language import *


@stage
def detect(x: Read(ci8[...], pop=16), y: Write(i32[...])):
    total = i32(0)
    for v in x:
        total += i32(v.real) * v.real + i32(v.imag) * v.imag
    y[0] = total


@stage
def rotate(x: Read(cf32[...]), t: Table(cf32[...]), y: Write(cf32[...])):
    y[0] = x[0] * t


@stage
def fir(x: Read(f32, peek=32), t: Table(f32["tap=32"]), y: Write(f32)):
    total = f32(0)
    for i in range(32):
        total += x[i] * t[i]
    y[0] = total


@stage
def baseline(x: Read(f32[...]), mean: State(f32[...]), y: Write(f32[...])):
    y[0] = (x[0] - mean) / max(mean, 1)
    mean += (x[0] - mean) / 64


@stage
def biquad(x: Read(f32), a: State(f32), b: State(f32), y: Write(f32)):
    out = 0.2 * x[0] + a
    a = 0.4 * x[0] + 0.37 * out + b
    b = 0.2 * x[0] - 0.2 * out
    y[0] = out


@stage
def demodulate(x: Read(cf32, peek=2), y: Write(f32)):
    y[0] = angle(x[1] * conj(x[0]))


@stage
def waves(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = sin(x[0]) * exp(x[0] / 64) + log(1 + abs(x[0]))


@stage
def waves64(x: Read(f64[...]), y: Write(f32[...])):
    y[0] = sin(x[0]) * exp(x[0] / 64) + log(1 + abs(x[0]))


@stage
def median(x: Read(f32[...], peek=5), y: Write(f32[...])):
    sorted = zeros(5, f32)
    for i in range(5):
        j = i
        while j > 0 and sorted[j - 1] > x[i]:
            sorted[j] = sorted[j - 1]
            j -= 1
        sorted[j] = x[i]
    y[0] = sorted[2]


@stage
def histogram(x: Read(u8, pop=1024), y: Write(u32["bin=256"])):
    for v in x:
        y[0, v] += 1


@stage
def hash(x: Read(u64[...]), y: Write(u64[...])):
    n = x[0]
    for _ in range(3):
        n = (n ^ (n >> 29)) * 0xBF58476D1CE4E5B9
    y[0] = n


@stage
def peak(x: Read(f64["channel"]), y: Write(f64)):
    best = x[0, 0]
    for v in x[0]:
        best = max(best, v)
    y[0] = best


# Ten of these, in turn, make the chain that is fused or not.


@stage
def scale(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0] * 0.75


@stage
def offset(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0] + 1.5


@stage
def rectify(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = abs(x[0])


@stage
def square(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0] * x[0] - 3


@stage
def limit(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = min(x[0], 900)
