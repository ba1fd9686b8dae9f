//! What the kernels cost with each instruction set, whether or not this processor has it.

use std::sync::Arc;

use retune_graph::{Chain, Fault, Firing, Graph, Op, Recipe};

use super::product::width;
use super::recipe::{downcast, recipe};
#[cfg(target_arch = "x86_64")]
use super::simd::{Avx2, Avx512, AvxVnni};
use super::simd::{Portable, Simd};

/// All that the chain's time estimates know about an instruction set.
#[derive(Clone, Copy, Debug)]
pub struct KernelCosts {
    /// Antennas are padded to a multiple of this, and beams to a multiple of `beam_width`.
    pub(super) lanes: usize,
    pub(super) beam_width: usize,
    pub(super) has_vnni: bool,
    /// See [`Simd::FLOAT_COST`] and [`Simd::DOT_COST`].
    pub(super) float: f64,
    pub(super) dot: f64,
}

impl KernelCosts {
    pub(super) fn of<S: Simd>() -> KernelCosts {
        KernelCosts {
            lanes: S::LANES,
            beam_width: width::<S>(),
            has_vnni: S::HAS_VNNI,
            float: S::FLOAT_COST,
            dot: S::DOT_COST,
        }
    }

    /// Those of every instruction set, the fastest first, under the names that `RETUNE_KERNELS` takes.
    pub fn all() -> Vec<(&'static str, KernelCosts)> {
        vec![
            #[cfg(target_arch = "x86_64")]
            ("avx512", KernelCosts::of::<Avx512>()),
            #[cfg(target_arch = "x86_64")]
            ("avx-vnni", KernelCosts::of::<AvxVnni>()),
            #[cfg(target_arch = "x86_64")]
            ("avx2", KernelCosts::of::<Avx2>()),
            ("portable", KernelCosts::of::<Portable>()),
        ]
    }

    /// A copy of `graph` whose plans and predictions are the same on every processor, for models and tests.
    /// Its stages of the chain use the portable kernels, but claim these costs.
    pub fn pin(self, graph: Graph) -> Graph {
        let (mut pinned, original) = (graph.clone(), Arc::new(graph));
        for stage in &mut pinned.stages {
            stage.op = Arc::new(Pinned { op: stage.op.clone(), original: original.clone(), costs: self });
        }
        pinned
    }
}

#[derive(Debug)]
struct Pinned {
    op: Arc<dyn Op>,
    /// Recipes recognise stages by the types of their ops, so they must see the graph without these wrappers.
    original: Arc<Graph>,
    costs: KernelCosts,
}

impl Op for Pinned {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        self.op.fire(firing)
    }

    fn seconds(&self) -> f64 {
        self.op.seconds()
    }

    fn belongs_with(&self, reader: &dyn Op) -> bool {
        downcast::<Pinned>(reader).is_some_and(|reader| self.op.belongs_with(&*reader.op))
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        let chain = Chain { graph: &self.original, ..*chain };
        recipe(Portable, self.costs, &chain).or_else(|| self.op.recipe(&chain))
    }
}
