//! The steps of the radix-2 FFT by decimation in time, which define the bits of `channelize`, `fft` and `ifft`.

use std::f64::consts::TAU;

use super::Complex;

/// `index` with its bits in reverse order, among `len` indices, a power of two.
#[inline]
pub(super) fn reversed(index: usize, len: usize) -> usize {
    index.reverse_bits().unbounded_shr(usize::BITS - len.ilog2())
}

/// `exp(-2πi·k/len)` for the first half of a turn.
pub(super) fn twiddles(len: usize) -> Vec<Complex<f32>> {
    let twiddle = |k: usize| {
        let angle = TAU * k as f64 / len as f64;
        [libm::cos(angle) as f32, -libm::sin(angle) as f32]
    };
    (0..len / 2).map(twiddle).collect()
}

/// What becomes of pair `k` of a block, in the round whose pairs are `half` apart. The first two need no twiddle.
#[inline(always)]
pub(super) fn in_round(
    half: usize,
    k: usize,
    a: Complex<f32>,
    b: Complex<f32>,
    twiddle: Complex<f32>,
) -> (Complex<f32>, Complex<f32>) {
    match (half, k) {
        (1 | 2, 0) => sum_and_difference(a, b),
        (2, 1) => sum_and_difference(a, [b[1], -b[0]]),
        _ => butterfly(a, b, twiddle),
    }
}

#[inline(always)]
pub(super) fn sum_and_difference(a: Complex<f32>, b: Complex<f32>) -> (Complex<f32>, Complex<f32>) {
    ([a[0] + b[0], a[1] + b[1]], [a[0] - b[0], a[1] - b[1]])
}

/// `a + w·b` and `a - w·b`, in six fused operations.
#[inline(always)]
pub(super) fn butterfly(a: Complex<f32>, b: Complex<f32>, w: Complex<f32>) -> (Complex<f32>, Complex<f32>) {
    let re = (-w[1]).mul_add(b[1], w[0].mul_add(b[0], a[0]));
    let im = w[1].mul_add(b[0], w[0].mul_add(b[1], a[1]));
    ([re, im], [2f32.mul_add(a[0], -re), 2f32.mul_add(a[1], -im)])
}
