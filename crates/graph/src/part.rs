//! Bytes together with their name, and the one copy routine behind every split, join and corner turn.

use bytes::Bytes;

use crate::Name;

/// A value: dense, time first, then C order. `bytes` may have any alignment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub name: Name,
    pub bytes: Bytes,
}

/// A value in the form in which it travels and rests, which the crate `packing` can open.
#[derive(Clone, Debug)]
pub struct Packed {
    pub name: Name,
    /// Of the value, in bytes.
    pub len: usize,
    pub body: Bytes,
}

impl Part {
    fn element_bytes(&self) -> usize {
        self.bytes.len().checked_div(self.name.elements()).unwrap_or(0)
    }

    /// The bytes of `name`, if this part holds them in one stretch.
    pub fn stretch(&self, name: &Name) -> Option<Bytes> {
        if !self.name.contains(name) {
            return None;
        }
        let walk = Walk::new(name, &self.name, name, self.element_bytes());
        walk.outer.is_empty().then(|| self.bytes.slice(walk.from..walk.from + walk.run))
    }

    /// A value that this part contains; shared where possible, else copied.
    pub fn extract(&self, name: &Name) -> Part {
        assert!(self.name.contains(name), "{name:?} is not within {:?}", self.name);
        let bytes = assemble(std::slice::from_ref(self), name, |len| vec![0; len]);
        Part { name: name.clone(), bytes }
    }

    /// Copies whatever this part has of `name` to its place in `into`, and returns how many elements that was.
    pub fn copy_into(&self, name: &Name, into: &mut [u8]) -> usize {
        let Some(shared) = self.name.overlap(name) else { return 0 };
        let walk = Walk::new(&shared, &self.name, name, self.element_bytes());
        copy_runs(&walk.outer, walk.run, &self.bytes[walk.from..], &mut into[walk.to..]);
        shared.elements()
    }
}

/// The bytes of `name`, from parts that cover it. Unless one has them in a stretch, they are copied to a new buffer.
pub fn assemble<B>(parts: &[Part], name: &Name, new_buffer: impl FnOnce(usize) -> B) -> Bytes
where
    B: AsMut<[u8]> + Into<Bytes>,
{
    parts.iter().find_map(|part| part.stretch(name)).unwrap_or_else(|| {
        let alike = parts.iter().find(|part| part.name.overlap(name).is_some());
        let mut buffer = new_buffer(name.elements() * alike.map_or(0, Part::element_bytes));
        gather(parts, name, buffer.as_mut());
        buffer.into()
    })
}

/// Fills `into` with `name`, from parts that cover it exactly once.
pub fn gather(parts: &[Part], name: &Name, into: &mut [u8]) {
    let copied: usize = parts.iter().map(|part| part.copy_into(name, into)).sum();
    assert_eq!(copied, name.elements(), "the parts do not cover {name:?} exactly once");
}

#[derive(Clone, Copy)]
struct Step {
    count: usize,
    from: usize,
    to: usize,
}

/// A box seen in two arrays, as runs of bytes that are contiguous in both.
struct Walk {
    from: usize,
    to: usize,
    run: usize,
    /// Innermost first.
    outer: smallvec::SmallVec<[Step; 4]>,
}

impl Walk {
    fn new(shared: &Name, from: &Name, to: &Name, element_bytes: usize) -> Walk {
        let mut walk = Walk { from: 0, to: 0, run: element_bytes, outer: Default::default() };
        let (mut from_stride, mut to_stride) = (element_bytes, element_bytes);
        for ((shared, from), to) in extents(shared).zip(extents(from)).zip(extents(to)) {
            walk.from += (shared.0 - from.0) as usize * from_stride;
            walk.to += (shared.0 - to.0) as usize * to_stride;
            if walk.outer.is_empty() && walk.run == from_stride && walk.run == to_stride {
                walk.run *= shared.1;
            } else if shared.1 != 1 {
                walk.outer.push(Step { count: shared.1, from: from_stride, to: to_stride });
            }
            from_stride *= from.1;
            to_stride *= to.1;
        }
        walk
    }
}

/// The start and length of each dimension, innermost first and time last.
fn extents(name: &Name) -> impl Iterator<Item = (u64, usize)> {
    let axes = name.region.0.iter().rev().map(|range| (range.start as u64, range.len()));
    axes.chain([(name.tokens.start, name.token_count() as usize)])
}

fn copy_runs(outer: &[Step], run: usize, from: &[u8], to: &mut [u8]) {
    match outer {
        [] => to[..run].copy_from_slice(&from[..run]),
        [step] => (0..step.count)
            .for_each(|i| to[i * step.to..][..run].copy_from_slice(&from[i * step.from..][..run])),
        [inner @ .., step] => (0..step.count)
            .for_each(|i| copy_runs(inner, run, &from[i * step.from..], &mut to[i * step.to..])),
    }
}
