//! A checked stage, as the graph sees it.

use std::any::Any;
use std::sync::Arc;

use retune_graph::{Chain, Fault, Firing, Op, Recipe, Stage};

use crate::interpret::interpret;
use crate::ir::Body;
use crate::jit::{MAX_WIDTH, WIDTH};
use crate::kernel::Fused;

/// For each instruction that [`Body::work`] counts, in each lane.
pub const SECONDS_PER_WORK: f64 = 0.06e-9;

#[derive(Clone, Debug)]
pub struct Written {
    pub body: Arc<Body>,
    /// In the order in which the first write has them.
    pub independent: Vec<String>,
    /// In a whole token.
    pub lanes: usize,
    pub compiling_bytes: usize,
}

impl Written {
    pub fn of(stage: &Stage) -> Option<&Written> {
        (stage.op.as_ref() as &dyn Any).downcast_ref()
    }

    /// For how many of a whole token's lanes a slice of so many takes time. A vector takes as long as a single lane, and
    /// the lanes that the widest vectors leave over go in narrow ones, and then one by one.
    pub(crate) fn lanes_worth(&self, lanes: usize, has_state: bool) -> f64 {
        let passes = |lanes: usize| (lanes / MAX_WIDTH + lanes % MAX_WIDTH / WIDTH + lanes % WIDTH) as f64;
        let by_passes = self.lanes as f64 * passes(lanes) / passes(self.lanes).max(1.0);
        match has_state {
            true => by_passes,
            // Vectors then run across firings.
            false if lanes < MAX_WIDTH => lanes as f64,
            // It could be dealt by time, and no saving is sure enough to be cut up for.
            false => by_passes.max(lanes as f64),
        }
    }
}

impl Op for Written {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let index = firing.index;
        interpret(&self.body, &self.independent, firing).map_err(|what| Fault::new(index, what))
    }

    fn seconds(&self) -> f64 {
        self.body.work(&self.body.steps) * self.lanes as f64 * SECONDS_PER_WORK
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Some(Box::new(Fused::longest(chain)))
    }
}
