//! The choice of instruction set, made when the program runs.

use std::fmt;
use std::io::Write;
use std::sync::OnceLock;

use retune_graph::{Chain, Recipe};
use retune_lang::KERNELS_VARIABLE;

use super::costs::KernelCosts;
use super::recipe::recipe;
use super::simd::Portable;
#[cfg(target_arch = "x86_64")]
use super::simd::{Avx2, Avx512, AvxVnni};

/// The kernels for one instruction set, which this processor has. All variants give the same bits.
#[derive(Clone, Copy)]
pub struct Variant(Set);

#[derive(Clone, Copy)]
enum Set {
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
    #[cfg(target_arch = "x86_64")]
    AvxVnni(AvxVnni),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Portable,
}

impl Variant {
    /// All that this processor can run, the fastest first.
    pub fn supported() -> Vec<Variant> {
        let sets = [
            #[cfg(target_arch = "x86_64")]
            Avx512::detect().map(Set::Avx512),
            #[cfg(target_arch = "x86_64")]
            AvxVnni::detect().map(Set::AvxVnni),
            #[cfg(target_arch = "x86_64")]
            Avx2::detect().map(Set::Avx2),
            Some(Set::Portable),
        ];
        sets.into_iter().flatten().map(Variant).collect()
    }

    /// The one that stages offer: the fastest, unless `RETUNE_KERNELS` names another.
    pub fn in_use() -> Variant {
        static CHOICE: OnceLock<Variant> = OnceLock::new();
        *CHOICE.get_or_init(|| {
            let supported = Variant::supported();
            let Ok(wanted) = std::env::var(KERNELS_VARIABLE) else { return supported[0] };
            supported.iter().copied().find(|variant| variant.name() == wanted).unwrap_or_else(|| {
                let _ = writeln!(
                    std::io::stderr(),
                    "warning: ignoring {KERNELS_VARIABLE}={wanted}; on this processor it can be one of {supported:?}"
                );
                supported[0]
            })
        })
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Set::Avx512(_) => "avx512",
            #[cfg(target_arch = "x86_64")]
            Set::AvxVnni(_) => "avx-vnni",
            #[cfg(target_arch = "x86_64")]
            Set::Avx2(_) => "avx2",
            Set::Portable => "portable",
        }
    }

    /// This variant's kernel for as many of the first stages of `chain` as it can cover.
    pub fn recipe(self, chain: &Chain) -> Option<Box<dyn Recipe>> {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Set::Avx512(simd) => recipe(simd, KernelCosts::of::<Avx512>(), chain),
            #[cfg(target_arch = "x86_64")]
            Set::AvxVnni(simd) => recipe(simd, KernelCosts::of::<AvxVnni>(), chain),
            #[cfg(target_arch = "x86_64")]
            Set::Avx2(simd) => recipe(simd, KernelCosts::of::<Avx2>(), chain),
            Set::Portable => recipe(Portable, KernelCosts::of::<Portable>(), chain),
        }
    }
}

impl fmt::Debug for Variant {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
