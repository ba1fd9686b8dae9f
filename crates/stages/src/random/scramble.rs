//! `scramble`: a stage of any rates and shapes whose every result is a hash of all that it may depend on.
//! A token too early or late, a wrong slice, a stale state or a stale table changes every byte downstream.

use retune_graph::{Definition, Diagnostic, Shape, Site};
use smallvec::SmallVec;

use crate::general::bulk::{Bulk, BulkOp, Work};

#[derive(Debug)]
struct Scramble {
    salt: u64,
    /// The pop and peek of each read.
    reads: Vec<(usize, usize)>,
    independent: Vec<String>,
}

pub(crate) fn scramble(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let (pops, pushes): (Vec<usize>, Vec<usize>) = (site.get("pop")?, site.get("push")?);
    let peeks = site.optional("peek")?.unwrap_or(pops.clone());
    let writes: Vec<Shape> = site.get("writes")?;
    if peeks.len() != pops.len() || pushes.len() != writes.len() || writes.is_empty() {
        let help = "give one `pop` and `peek` for each read, and one `push` for each of `writes`";
        return Err(site.error(format!("the lists of `{}` differ in length", site.name), help));
    }
    let salt = site.optional("salt")?.unwrap_or(0);
    let reads: Vec<(usize, usize)> = pops.into_iter().zip(peeks).collect();
    let independent: Vec<String> = site.optional("independent")?.unwrap_or_default();
    let (state, table): (Option<Shape>, Option<Shape>) = (site.optional("state")?, site.optional("table")?);
    let shapes = site.reads.iter().map(|read| &read.shape).chain(&writes).chain(&state).chain(&table);
    let mut axes = shapes.flat_map(|shape| &shape.axes).filter(|axis| independent.contains(&axis.name));
    if let Some(axis) = axes.find(|axis| !writes[0].axes.contains(axis)) {
        let message = format!("the independent axis `{}` must have one length throughout", axis.name);
        return Err(site.argument_error("independent", message, "change the shapes, or leave it out"));
    }
    let steps =
        reads.iter().zip(site.reads).map(|(port, read)| 20.0 * port.1 as f64 * read.shape.bytes() as f64);
    let op =
        BulkOp::new(Scramble { salt, reads: reads.clone(), independent: independent.clone() }, steps.sum());
    let mut definition = Definition::new(op.offering_kernel(site.optional("kernel")?.unwrap_or(true)));
    for (pop, peek) in reads {
        definition = definition.read(pop as u64, peek as u64);
    }
    for (push, shape) in pushes.into_iter().zip(writes) {
        definition = definition.write(push as u64, shape);
    }
    if let Some(shape) = table {
        definition = definition
            .table("contents", shape.clone())
            .default_contents(move || super::noise(salt, &shape, 1));
    }
    Ok(Definition { state, independent, ..definition })
}

/// A place along each independent axis.
type Lane<'a> = SmallVec<[(&'a str, usize); 4]>;

impl Bulk for Scramble {
    fn run(&self, mut work: Work<'_, '_>) {
        let first = work.writes[0].shape;
        let axes = || first.axes.iter().filter(|axis| self.independent.contains(&axis.name));
        let lanes: usize = axes().map(|axis| axis.len).product();
        for (done, mut rest) in (0..work.count).flat_map(|done| (0..lanes).map(move |lane| (done, lane))) {
            let lane = axes().map(|axis| {
                let place = rest % axis.len;
                rest /= axis.len;
                (axis.name.as_str(), place)
            });
            let lane: Lane<'_> = lane.collect();
            let mut hash = Hash(self.salt << 40 ^ (work.first + done as u64));
            for (read, (pop, peek)) in work.reads.iter().zip(&self.reads) {
                let size = read.shape.bytes();
                hash.absorb(read.shape, &lane, &read.bytes[done * pop * size..][..peek * size]);
            }
            work.tables.iter().for_each(|table| hash.absorb(table.shape, &lane, table.bytes));
            if let Some(state) = &mut work.state {
                hash.absorb(state.shape, &lane, state.bytes);
                hash.squeeze(state.shape, &lane, state.bytes);
            }
            for write in work.writes.iter_mut() {
                let size = write.bytes.len() / work.count;
                hash.squeeze(write.shape, &lane, &mut write.bytes[done * size..][..size]);
            }
        }
    }
}

struct Hash(u64);

impl Hash {
    fn step(&mut self, byte: u8) -> u8 {
        self.0 =
            (self.0.rotate_left(29) ^ u64::from(byte)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (self.0 >> 56) as u8
    }

    fn absorb(&mut self, shape: &Shape, lane: &Lane<'_>, bytes: &[u8]) {
        for token in bytes.chunks(shape.bytes()) {
            visit(shape, lane, 0, 0, &mut |at| _ = self.step(token[at]));
        }
    }

    fn squeeze(&mut self, shape: &Shape, lane: &Lane<'_>, bytes: &mut [u8]) {
        for token in bytes.chunks_mut(shape.bytes()) {
            visit(shape, lane, 0, 0, &mut |at| token[at] = self.step(0));
        }
    }
}

/// Calls `each` with the offset of every byte of a token that lies in `lane`.
fn visit(shape: &Shape, lane: &Lane<'_>, depth: usize, index: usize, each: &mut impl FnMut(usize)) {
    let Some(axis) = shape.axes.get(depth) else {
        return (index * shape.elem.bytes()..(index + 1) * shape.elem.bytes()).for_each(each);
    };
    let places = lane.iter().find(|(name, _)| *name == axis.name).map_or(0..axis.len, |&(_, at)| at..at + 1);
    places.for_each(|place| visit(shape, lane, depth + 1, index * axis.len + place, each));
}
