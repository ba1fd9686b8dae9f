//! What differs between the instruction sets, and the choice of one.

use std::sync::OnceLock;

use iced_x86::Code;
use regalloc2::{RegClass, VReg};

use super::arithmetic::{Comparison, Lanes};
use super::assembler::{Address, Assembler};
use super::avx2::Avx2;
use super::avx512::Avx512;
use super::shuffle::Strided;
use crate::ir::{Operator, Scalar};

/// The environment variable that overrides the choice of instruction set, here and for the library's kernels.
// Lets one machine test and time the kernels of another. It changes no bit, and no gain in speed was
// measured. Unset because the fastest set is then chosen. Set it to test a narrower one, or to size a cluster
// of older processors. See journal/kernels.md and journal/kernels-avx2.md.
pub const KERNELS_VARIABLE: &str = "RETUNE_KERNELS";

/// An instruction set. The rest of the back end names an instruction by its code in AVX-512 if another set has it too,
/// and comes here for all that needs other instructions.
pub trait Target: Sync {
    /// How many numbers of 32 bits a vector holds.
    fn lanes(&self) -> usize;

    fn vector_registers(&self) -> usize;

    /// The registers that hold a truth for each lane.
    fn mask_class(&self) -> RegClass;

    /// A vector is made of *groups* of this many bytes, within which a permutation is cheap.
    fn group_bytes(&self) -> usize;

    /// This set's form of an AVX-512 instruction. Any other code is returned as it is.
    fn translate(&self, code: Code) -> Code;

    /// Whether an instruction can take one number from memory for all its lanes.
    fn has_broadcast_arguments(&self) -> bool;

    /// The same truth in every lane.
    fn mask(&self, assembler: &mut Assembler, truth: bool) -> VReg;

    fn not(&self, assembler: &mut Assembler, mask: VReg) -> VReg;

    /// One vector, with the low `size` bytes of a general register in every lane.
    fn broadcast(&self, assembler: &mut Assembler, size: usize, general: VReg) -> VReg;

    fn compare(
        &self,
        assembler: &mut Assembler,
        how: Comparison,
        scalar: Scalar,
        a: &[VReg],
        b: &[VReg],
    ) -> VReg;

    /// For numbers. The choices are `[then, otherwise]`.
    fn select(&self, assembler: &mut Assembler, scalar: Scalar, test: VReg, choices: [&[VReg]; 2]) -> Lanes;

    /// `None` if the set has one instruction for this.
    fn emulate(
        &self,
        assembler: &mut Assembler,
        operator: Operator,
        scalar: Scalar,
        a: &[VReg],
        b: &[VReg],
    ) -> Option<Lanes>;

    /// The low 32 bits of 64-bit integers.
    fn low_words(&self, assembler: &mut Assembler, a: &[VReg]) -> Lanes;

    /// From `u32`, `i64` or `u64`.
    fn large_to_float(&self, assembler: &mut Assembler, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes;

    /// To `u32`, or from `f64` to `i64` or `u64`. A number that is out of range gives anything.
    fn truncate_to_large(&self, assembler: &mut Assembler, from: Scalar, to: Scalar, a: &[VReg]) -> Lanes;

    /// Stores lanes that are neighbours in memory: those of `mask`, if there is one. Others may be stored unchanged.
    fn store_planar(
        &self,
        assembler: &mut Assembler,
        scalar: Scalar,
        to: Address,
        value: &[VReg],
        mask: Option<VReg>,
    );

    /// Stores phase zero, and touches nothing between its elements.
    fn store_exactly(&self, assembler: &mut Assembler, to: Strided, value: VReg);

    /// A vector's first group is at `first`, and each other is `gap` bytes after the last.
    fn load_groups(&self, assembler: &mut Assembler, first: Address, gap: usize, is_constant: bool) -> VReg;

    fn store_groups(&self, assembler: &mut Assembler, first: Address, gap: usize, vector: VReg);

    /// In each group, picks elements of `size` bytes from that group of two vectors, numbered through both.
    fn permute(&self, assembler: &mut Assembler, size: usize, sources: [VReg; 2], pattern: &[usize]) -> VReg;
}

/// The widest set that the processor has and [`KERNELS_VARIABLE`] allows.
pub fn in_use() -> Option<&'static dyn Target> {
    static CHOICE: OnceLock<Option<&'static dyn Target>> = OnceLock::new();
    *CHOICE.get_or_init(|| {
        #[cfg(all(target_arch = "x86_64", unix))]
        let (has_avx512, has_avx2) = (
            is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512dq"),
            is_x86_feature_detected!("avx2"),
        );
        #[cfg(not(all(target_arch = "x86_64", unix)))]
        let (has_avx512, has_avx2) = (false, false);
        match std::env::var(KERNELS_VARIABLE).as_deref() {
            Ok("portable") => None,
            Ok("avx2" | "avx-vnni") if has_avx2 => Some(&Avx2),
            _ if has_avx512 => Some(&Avx512),
            _ => has_avx2.then_some(&Avx2),
        }
    })
}
