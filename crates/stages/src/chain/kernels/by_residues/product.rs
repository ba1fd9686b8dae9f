//! The two loops in which the chain spends most of its time with AVX2.
//!
//! They are in assembly, because the compiler regroups such sums until they spill, and on AMD Zen that doubled their
//! time. Registers 0 to 3 hold each spectrum's sums for the first vector of beams, and 10 to 13 for the second.

use std::arch::asm;

use super::{Octet, S};
use crate::chain::kernels::product::{Column, Wide};
use crate::chain::kernels::simd::TILE;

/// Repeats lines of assembly with `\s` from 0 to 3.
macro_rules! for_each_spectrum {
    ($($line:literal),*) => { concat!(".irp s, 0, 1, 2, 3\n", $($line, "\n",)* ".endr\n") };
}

/// Defines a function that sets a tile's `sums` to each spectrum's `start`, and runs some lines for each octet.
macro_rules! product {
    ($(#[$doc:meta])* $name:ident: $($line:expr),*) => {
        $(#[$doc])*
        #[inline]
        #[target_feature(enable = "avx2")]
        pub fn $name(weights: &[Octet<Wide<S>>], voltages: &[Octet<Column>], start: &Column, sums: &mut [Wide<S>; TILE]) {
            assert!(voltages.len() == weights.len() && !weights.is_empty());
            // SAFETY: it reads `start` and each octet of weights and voltages, and writes only `sums`.
            unsafe {
                asm!(
                    for_each_spectrum!(r"vbroadcastss ymm\s, dword ptr [{start} + 4 * \s]", r"vmovdqa ymm1\s, ymm\s"),
                    ".p2align 5",
                    "2:",
                    $($line,)*
                    "add {weights}, 256",
                    "add {voltages}, 64",
                    "cmp {voltages}, {end}",
                    "jb 2b",
                    for_each_spectrum!(r"vmovdqa [{sums} + 64 * \s], ymm\s", r"vmovdqa [{sums} + 64 * \s + 32], ymm1\s"),
                    start = in(reg) start,
                    sums = in(reg) sums,
                    weights = inout(reg) weights.as_ptr() => _,
                    voltages = inout(reg) voltages.as_ptr() => _,
                    end = in(reg) voltages.as_ptr_range().end,
                    out("ymm0") _, out("ymm1") _, out("ymm2") _, out("ymm3") _,
                    out("ymm4") _, out("ymm5") _, out("ymm6") _, out("ymm7") _,
                    out("ymm8") _, out("ymm9") _, out("ymm10") _, out("ymm11") _,
                    out("ymm12") _, out("ymm13") _, out("ymm14") _, out("ymm15") _,
                    options(nostack),
                );
            }
        }
    };
}

product! {
    /// Unsigned bytes of weights times signed ones of voltages, in halves that wrap.
    of_bytes:
    ".irp word, 0, 1, 2, 3",
    r"vmovdqa ymm4, [{weights} + 64 * \word]",
    r"vmovdqa ymm5, [{weights} + 64 * \word + 32]",
    for_each_spectrum!(
        r"vbroadcastss ymm6, dword ptr [{voltages} + 16 * \word + 4 * \s]",
        "vpmaddubsw ymm7, ymm4, ymm6",
        "vpmaddubsw ymm6, ymm5, ymm6",
        r"vpaddw ymm\s, ymm\s, ymm7",
        r"vpaddw ymm1\s, ymm1\s, ymm6"
    ),
    ".endr"
}

product! {
    /// Halves by Winograd's pairing, as in `by_halves`: the sums of `(w₀ + v₁)(w₁ + v₀)`, in words that wrap.
    of_halves:
    ".irp quad, 0, 1",
    r"vmovdqa ymm4, [{weights} + 64 * \quad]",
    r"vmovdqa ymm5, [{weights} + 64 * \quad + 32]",
    r"vmovdqa ymm14, [{weights} + 64 * \quad + 128]",
    r"vmovdqa ymm15, [{weights} + 64 * \quad + 160]",
    for_each_spectrum!(
        r"vbroadcastss ymm6, dword ptr [{voltages} + 16 * \quad + 4 * \s + 32]",
        r"vbroadcastss ymm7, dword ptr [{voltages} + 16 * \quad + 4 * \s]",
        "vpaddw ymm8, ymm4, ymm6",
        "vpaddw ymm9, ymm14, ymm7",
        "vpaddw ymm6, ymm5, ymm6",
        "vpaddw ymm7, ymm15, ymm7",
        "vpmaddwd ymm8, ymm8, ymm9",
        "vpmaddwd ymm6, ymm6, ymm7",
        r"vpaddd ymm\s, ymm\s, ymm8",
        r"vpaddd ymm1\s, ymm1\s, ymm6"
    ),
    ".endr"
}
