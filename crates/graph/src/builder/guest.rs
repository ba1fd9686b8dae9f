//! Builds a guest program again in its host's terms, so that its long firings are cut to fit the host's frames.

use super::{Builder, Declared, Edge, lower};
use crate::{Axis, Diagnostic, Elem, Graph, ReadPort, Shape, StreamId, Stride};

/// No program can spell this name, as that of an input or of an axis.
const CLOCK: &str = "host:clock";

impl Graph {
    /// The length of the one axis of the input that stands for all of this host's.
    fn clock_len(&self) -> usize {
        (self.position_bytes() as usize).max(1)
    }
}

impl Builder {
    /// The graph has one input, which stands for all of the host's. Each input that was declared has become a stage
    /// that reads it, and writes at the rate of the host's stream in `taps`.
    pub(crate) fn finish_for(&self, host: &Graph, taps: &[StreamId]) -> Result<Graph, Diagnostic> {
        let bytes = Axis { name: CLOCK.into(), len: host.clock_len() };
        let mut builder = Builder { outputs: self.outputs.clone(), ..Builder::default() };
        builder.input(CLOCK, Shape { elem: Elem::U8, axes: vec![bytes] }).frame(host.frame);
        for ((name, shape, span), &tapped) in self.inputs.iter().zip(taps) {
            let (rate, mut definition) = (host[tapped].rate, lower::copy(shape));
            definition.reads[0] = ReadPort { pop: rate.per, peek: 1, stride: Stride::Last };
            definition.writes[0].push = rate.count;
            let (name, span, edges) = (name.clone(), span.clone(), vec![Edge::new(CLOCK)]);
            builder.stages.push(Declared { name, definition, edges, tables: vec![], span });
        }
        builder.stages.extend(self.stages.iter().cloned());
        builder.build()
    }
}
