//! Which multiplier each instruction set uses.

use super::beamformer::Multiplier;
use super::by_halves::ByHalves;
use super::simd::{Portable, Simd};
use super::weights::Appraisal;

pub trait Multiplies: Simd {
    type Appraisal: Appraisal<Self>;
    type Multiplier<'a>: Multiplier<'a, Self, Appraisal = Self::Appraisal>;
}

impl Multiplies for Portable {
    type Appraisal = ();
    type Multiplier<'a> = ByHalves<'a, Self>;
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use super::super::by_bytes::ByBytes;
    use super::super::by_residues::{ByResidues, Limits};
    use super::super::by_tables::ByTables;
    use super::super::simd::{Avx2, Avx512, AvxVnni};
    use super::super::weights::SumsFit;
    use super::Multiplies;

    impl Multiplies for Avx512 {
        type Appraisal = SumsFit;
        type Multiplier<'a> = ByTables<'a>;
    }

    impl Multiplies for AvxVnni {
        type Appraisal = SumsFit;
        type Multiplier<'a> = ByBytes<'a, Self>;
    }

    impl Multiplies for Avx2 {
        type Appraisal = Limits;
        type Multiplier<'a> = ByResidues<'a>;
    }
}
