//! `scramble`: a stage of any rates and shapes whose every result is a hash of all that it may depend on.
//! A token too early or late, a wrong slice, a stale state or a stale table changes every byte downstream.

use std::ops::Range;

use retune_graph::{Definition, Diagnostic, Shape, Site};
use smallvec::{SmallVec, smallvec};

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
        for mut rest in 0..lanes {
            let lane = axes().map(|axis| {
                let place = rest % axis.len;
                rest /= axis.len;
                (axis.name.as_str(), place)
            });
            let lane: Lane<'_> = lane.collect();
            let reads: Vec<_> = work.reads.iter().map(|read| Share::of(read.shape, &lane)).collect();
            let tables: Vec<_> = work.tables.iter().map(|table| Share::of(table.shape, &lane)).collect();
            let writes: Vec<_> = work.writes.iter().map(|write| Share::of(write.shape, &lane)).collect();
            let state = work.state.as_ref().map(|state| Share::of(state.shape, &lane));
            for done in 0..work.count {
                let mut hash = Hash(self.salt << 40 ^ (work.first + done as u64));
                for ((read, share), (pop, peek)) in work.reads.iter().zip(&reads).zip(&self.reads) {
                    hash.absorb(
                        share,
                        &read.bytes[done * pop * share.token_bytes..][..peek * share.token_bytes],
                    );
                }
                work.tables.iter().zip(&tables).for_each(|(table, share)| hash.absorb(share, table.bytes));
                if let Some((state, share)) = work.state.as_mut().zip(state.as_ref()) {
                    hash.absorb(share, state.bytes);
                    hash.squeeze(share, state.bytes);
                }
                for (write, share) in work.writes.iter_mut().zip(&writes) {
                    let size = write.bytes.len() / work.count;
                    hash.squeeze(share, &mut write.bytes[done * size..][..size]);
                }
            }
        }
    }
}

/// The bytes of a token that lie in one lane.
struct Share {
    token_bytes: usize,
    stretches: SmallVec<[Range<usize>; 8]>,
}

impl Share {
    fn of(shape: &Shape, lane: &Lane<'_>) -> Share {
        let token_bytes = shape.bytes();
        let (mut stretches, mut step): (SmallVec<[Range<usize>; 8]>, _) =
            (smallvec![0..token_bytes], token_bytes);
        for axis in &shape.axes {
            let whole = step;
            step /= axis.len;
            if let Some(&(_, place)) = lane.iter().find(|(name, _)| *name == axis.name) {
                let wider = stretches.len();
                for index in 0..wider {
                    for start in Range::clone(&stretches[index]).step_by(whole) {
                        stretches.push(start + place * step..start + (place + 1) * step);
                    }
                }
                stretches.drain(..wider);
            }
        }
        Share { token_bytes, stretches }
    }
}

struct Hash(u64);

impl Hash {
    fn step(&mut self, byte: u8) -> u8 {
        self.0 =
            (self.0.rotate_left(29) ^ u64::from(byte)).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (self.0 >> 56) as u8
    }

    fn absorb(&mut self, share: &Share, bytes: &[u8]) {
        for token in bytes.chunks(share.token_bytes) {
            for stretch in &share.stretches {
                token[stretch.clone()].iter().for_each(|&byte| _ = self.step(byte));
            }
        }
    }

    fn squeeze(&mut self, share: &Share, bytes: &mut [u8]) {
        for token in bytes.chunks_mut(share.token_bytes) {
            for stretch in &share.stretches {
                token[stretch.clone()].fill_with(|| self.step(0));
            }
        }
    }
}
