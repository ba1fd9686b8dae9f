//! Runs a stage that has no kernel, by its plain definition.

use std::ops::Range;

use bytes::Bytes;
use retune_graph::{Elem, Fault, Firing, Graph, Shape, Slice, StageId, StreamId, Tokens, TokensMut};
use smallvec::SmallVec;

/// One of something for each port. Few stages have more ports than stay on the stack.
pub(crate) type Ports<T> = SmallVec<[T; 4]>;

const MANY_PORTS: usize = 16;

static NOTHING: Shape = Shape { elem: Elem::U8, axes: Vec::new() };

/// The seconds of work between two looks at whether a task is still wanted.
const POLL_SECONDS: f64 = 1e-3;

/// A stage with the shapes and tables of one slice.
pub(crate) struct Plain {
    stage: StageId,
    reads: Vec<Port>,
    writes: Vec<Port>,
    state: Option<Shape>,
    tables: Vec<(Shape, Bytes)>,
    firings_between_polls: u64,
}

struct Port {
    shape: Shape,
    token_bytes: usize,
}

impl Plain {
    pub fn new(graph: &Graph, id: StageId, slice: &Slice, tables: Vec<Bytes>) -> Plain {
        let stage = &graph[id];
        let port = |stream: StreamId| {
            let shape = graph[stream].shape.sliced(slice);
            Port { token_bytes: shape.bytes(), shape }
        };
        Plain {
            stage: id,
            reads: stage.reads.iter().map(|read| port(read.stream)).collect(),
            writes: stage.writes.iter().map(|write| port(write.stream)).collect(),
            state: stage.state.map(|state| graph[state].shape.sliced(slice)),
            tables: stage.tables.iter().map(|&table| graph[table].shape.sliced(slice)).zip(tables).collect(),
            firings_between_polls: ((POLL_SECONDS / stage.op.seconds()) as u64).clamp(1, 4096),
        }
    }

    /// `reads` and `writes` hold all that these firings see and make, dense and aligned.
    pub fn run(
        &self,
        graph: &Graph,
        firings: Range<u64>,
        reads: &[&[u8]],
        writes: &mut [&mut [u8]],
        state: &mut [u8],
        abandoned: &dyn Fn() -> bool,
    ) -> Result<(), Fault> {
        let stage = &graph[self.stage];
        let tables: Ports<_> = self.tables.iter().map(|(shape, bytes)| Tokens { shape, bytes }).collect();
        let mut seen: Ports<_> =
            self.reads.iter().map(|port| Tokens { shape: &port.shape, bytes: &[] }).collect();
        let mut room: Ports<_> = writes
            .iter_mut()
            .zip(self.writes.iter().zip(&stage.writes))
            .map(|(all, (port, write))| (&port.shape, all.chunks_mut(write.push as usize * port.token_bytes)))
            .collect();
        let mut next_poll = firings.start + self.firings_between_polls;
        for index in firings.clone() {
            if index == next_poll {
                next_poll += self.firings_between_polls;
                if abandoned() {
                    break;
                }
            }
            for ((tokens, all), (port, read)) in
                seen.iter_mut().zip(reads).zip(self.reads.iter().zip(&stage.reads))
            {
                let (first, items) = (read.first_item(firings.start), read.items(&(index..index + 1)));
                let offset = |item: u64| (item - first) as usize * port.token_bytes;
                tokens.bytes = &all[offset(items.start)..offset(items.end)];
            }
            let mut made =
                room.iter_mut().filter_map(|(shape, room)| Some(TokensMut { shape, bytes: room.next()? }));
            let mut next = |_| made.next().unwrap_or(TokensMut { shape: &NOTHING, bytes: &mut [] });
            // A firing borrows its list of writes for good, so each needs a new one: on the stack, if it fits.
            let writes: &mut [TokensMut] = match self.writes.len() {
                1 => &mut [next(0)],
                count @ ..=MANY_PORTS => &mut std::array::from_fn::<_, MANY_PORTS, _>(next)[..count],
                count => &mut (0..count).map(next).collect::<Vec<_>>(),
            };
            let state = self.state.as_ref().map(|shape| TokensMut { shape, bytes: &mut *state });
            stage.op.fire(Firing { index, reads: &seen, writes, state, tables: &tables, abandoned })?;
        }
        Ok(())
    }
}
