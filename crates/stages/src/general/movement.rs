//! Stages that only move bytes, in time or along one axis: `copy`, `decimate`, `repeat`, `select`, `split`
//! and `join`.

use retune_graph::{Axis, Definition, Diagnostic, Formula, Interval, Shape, Signal, Signature, Site};

use super::axes::find_axis;
use super::bulk::{Bulk, BulkOp, Work};
use super::running::Picking;
use super::trace;

const MOST_WAYS: usize = 256;

/// Sees each port as rows of units. In time a row is a firing and a unit a token; along an axis a row is
/// one run of that axis, and a unit one place on it.
#[derive(Debug)]
pub(super) struct Movement {
    along: Along,
    moves: Vec<Move>,
}

#[derive(Debug)]
enum Along {
    /// With the pop of each read.
    Time(Vec<usize>),
    /// By name, since a compiled loop takes its lanes out of the shape, and so moves the other axes.
    Axis(String),
}

/// `len` units of each row, from a place in a read to a place in a write, `times` over.
#[derive(Clone, Copy, Debug)]
struct Move {
    from: (usize, usize),
    to: (usize, usize),
    len: usize,
    times: usize,
}

const FIRST_UNIT: Move = Move { from: (0, 0), to: (0, 0), len: 1, times: 1 };

impl Movement {
    /// Copies all the `peek` tokens of each firing.
    pub fn whole(site: &Site<'_>, pop: usize, peek: usize) -> Definition {
        define(site, Along::Time(vec![pop]), vec![Move { len: peek, ..FIRST_UNIT }], &[(pop, peek)])
    }
}

/// With no writes yet, and independent along every axis but the one that it moves along.
fn define(site: &Site<'_>, along: Along, moves: Vec<Move>, reads: &[(usize, usize)]) -> Definition {
    let shape = &site.reads[0].shape;
    let moved = if let Along::Axis(axis) = &along { shape.axis(axis) } else { None };
    let unit = shape.bytes() / moved.map_or(1, |axis| shape.axes[axis].len);
    let steps = moves.iter().map(|it| it.times as f64 * (2.0 + it.len as f64 * unit as f64 / 4.0)).sum();
    let axes = shape.axes.iter().enumerate().filter(|&(at, _)| Some(at) != moved).map(|(_, axis)| &axis.name);
    let definition = Definition::new(BulkOp::new(Movement { along, moves }, steps)).independent(axes);
    reads.iter().fold(definition, |definition, &(pop, peek)| definition.read(pop as u64, peek as u64))
}

pub(crate) fn copy(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    Ok(Movement::whole(site, 1, 1).write(1, read.clone()))
}

pub(crate) fn decimate(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let ([read], by) = (site.expect_reads()?, site.get::<usize>("by")?);
    let phase = site.optional::<u64>("phase")?.unwrap_or(0) as usize;
    if phase >= by {
        return Err(site.argument_error("phase", "`phase` must be less than `by`", "it counts from 0"));
    }
    let moves = vec![Move { from: (0, phase), ..FIRST_UNIT }];
    let fold = Picking { shape: read.shape.clone(), phase: phase as u64 };
    let definition = define(site, Along::Time(vec![by]), moves, &[(by, by)]);
    Ok(definition.write(1, read.clone()).made_from(phase as f64..(phase + 1) as f64, by).folding(fold))
}

pub(crate) fn repeat(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let ([read], times) = (site.expect_reads()?, site.get("times")?);
    let moves = vec![Move { times, ..FIRST_UNIT }];
    Ok(define(site, Along::Time(vec![1]), moves, &[(1, 1)]).write(times as u64, read.clone()))
}

/// `read` with another length for one axis, or without that axis.
fn resized(read: &Signal, axis: usize, len: Option<usize>) -> Signal {
    let mut signal = read.clone();
    match len {
        Some(len) => signal.shape.axes[axis].len = len,
        None => drop(signal.shape.axes.remove(axis)),
    }
    signal
}

pub(crate) fn select(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    let axis = find_axis(site, "axis", &site.get::<String>("axis")?, &read.shape)?;
    let (index, indices) = (site.optional::<u64>("index")?, site.optional::<Vec<u64>>("indices")?);
    let (start, stop) = (site.optional::<u64>("start")?, site.optional::<u64>("stop")?);
    let Axis { name, len } = &read.shape.axes[axis];
    let (argument, ranges) = match (index, indices, start.or(stop)) {
        (Some(index), None, None) => ("index", vec![index..index + 1]),
        (None, Some(indices), None) => ("indices", indices.iter().map(|&index| index..index + 1).collect()),
        (None, None, Some(_)) => {
            (stop.map_or("start", |_| "stop"), vec![start.unwrap_or(0)..stop.unwrap_or(*len as u64)])
        }
        _ => {
            let help = "give one of `index = 3`, `indices = [3, 5]`, or `start = 3` and `stop = 6`";
            return Err(site.error(format!("`{}` must say once what to select", site.name), help));
        }
    };
    if ranges.is_empty() || ranges.iter().any(|range| range.is_empty() || range.end > *len as u64) {
        let help =
            format!("select one or more of the places from 0 to {}; `stop` itself is left out", len - 1);
        return Err(site.argument_error(argument, format!("this does not lie within `{name}`"), help));
    }
    let mut total = 0;
    let moves = ranges.iter().map(|range| {
        let len = (range.end - range.start) as usize;
        total += len;
        Move { from: (0, range.start as usize), to: (0, total - len), len, times: 1 }
    });
    let definition = define(site, Along::Axis(name.clone()), moves.collect(), &[(1, 1)]);
    Ok(definition.write(1, resized(read, axis, index.is_none().then_some(total))))
}

/// Where each of `lens` starts, when they are laid end to end.
fn starts(lens: &[usize]) -> impl Iterator<Item = (usize, usize, usize)> {
    lens.iter().enumerate().scan(0, |end, (way, &len)| Some((way, std::mem::replace(end, *end + len), len)))
}

pub(crate) fn split(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let [read] = site.expect_reads()?;
    let axis = site
        .optional::<String>("axis")?
        .map(|name| find_axis(site, "axis", &name, &read.shape))
        .transpose()?;
    let whole = axis.map(|axis| read.shape.axes[axis].len);
    if site.optional::<Vec<u64>>("lengths")?.is_some_and(|lens| lens.contains(&0)) {
        let help = "leave that length out; a branch that makes its own tokens can be driven by any stream of the right rate";
        return Err(site.argument_error("lengths", "a stream with no tokens could drive nothing", help));
    }
    let lens: Vec<usize> = match (site.optional::<usize>("ways")?, site.optional::<Vec<usize>>("lengths")?) {
        (Some(ways @ 2..=MOST_WAYS), None) => vec![whole.map_or(1, |whole| whole / ways); ways],
        (None, Some(lens)) if (2..=MOST_WAYS).contains(&lens.len()) => lens,
        _ => {
            let message = format!("`{}` must split into 2 to {MOST_WAYS} streams", site.name);
            return Err(site.error(message, "give either `ways = 2` or `lengths = [3, 1]`"));
        }
    };
    let total: usize = lens.iter().sum();
    if let Some(whole) = whole.filter(|&whole| whole != total) {
        let message = format!("the pieces add up to {total}, but the axis has {whole}");
        return Err(site.read_error(0, message, format!("give `lengths` that add up to {whole}")));
    }
    let moves = starts(&lens)
        .map(|(way, start, len)| Move { from: (0, start), to: (way, 0), len, times: 1 })
        .collect();
    Ok(match axis {
        Some(axis) => {
            let definition = define(site, Along::Axis(read.shape.axes[axis].name.clone()), moves, &[(1, 1)]);
            lens.iter()
                .fold(definition, |definition, &len| definition.write(1, resized(read, axis, Some(len))))
                .keeping_frequencies()
        }
        None => {
            let definition = define(site, Along::Time(vec![total]), moves, &[(total, total)]);
            starts(&lens).fold(definition, |definition, (_, start, len)| {
                definition
                    .write(len as u64, read.clone())
                    .made_from(start as f64..(start + len) as f64, total)
            })
        }
    })
}

pub(crate) fn join(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    let (name, ways) = (site.optional::<String>("axis")?, site.reads.len());
    let bounds = site.reads.iter().map(|read| read.bounds).reduce(Interval::union).expect("a read");
    let mut result = Signal { bounds, shape: site.reads[0].shape.clone() };
    let axis = name.as_ref().and_then(|name| result.shape.axis(name));
    let len = |shape: &Shape| axis.and_then(|axis| shape.axes.get(axis)).map_or(1, |axis| axis.len);
    for (way, read) in site.reads.iter().enumerate() {
        if read.shape
            != axis.map_or(result.clone(), |axis| resized(&result, axis, Some(len(&read.shape)))).shape
        {
            return Err(site.mismatch(
                0,
                way,
                "streams that are joined may differ only in the length of `axis`",
            ));
        }
    }
    let lens = match name {
        Some(_) => site.reads.iter().map(|read| len(&read.shape)).collect(),
        None => site
            .optional::<Vec<u64>>("lengths")?
            .map_or(vec![1; ways], |all| all.iter().map(|&it| it as usize).collect()),
    };
    let taken: Vec<usize> = lens.iter().copied().filter(|&len| len > 0).collect();
    if taken.is_empty() {
        return Err(site.argument_error(
            "lengths",
            "this takes nothing from any read",
            "make one length 1 or more",
        ));
    }
    if lens.len() != ways {
        return Err(site.argument_error(
            "lengths",
            format!("expected {ways} lengths"),
            "give one for each read",
        ));
    }
    let moves = starts(&taken)
        .map(|(way, start, len)| Move { from: (way, 0), to: (0, start), len, times: 1 })
        .collect();
    let total: usize = lens.iter().sum();
    if let Some(axis) = axis {
        let definition =
            define(site, Along::Axis(result.shape.axes[axis].name.clone()), moves, &vec![(1, 1); ways]);
        return Ok(definition.write(1, resized(&result, axis, Some(total))).keeping_frequencies());
    }
    // Tokens side by side along a new first axis lie just as they do when they follow each other in time.
    let push = if name.is_some() { 1 } else { total };
    let is_in_time = name.is_none();
    result.shape.axes.splice(..0, name.map(|name| Axis { name, len: ways }));
    let reads: Vec<_> = lens.iter().map(|&len| (len, len)).collect();
    let definition = define(site, Along::Time(taken), moves, &reads).write(push as u64, result);
    // Each read gives tokens of its own, so labels must not take one for the background of another.
    Ok(if is_in_time { definition.made_from(0.0..1.0, 1) } else { definition.keeping_frequencies() })
}

impl Bulk for Movement {
    fn formula(&self, ports: &Signature) -> Option<Formula> {
        Some(trace::moves(self, ports))
    }

    fn run(&self, work: Work<'_, '_>) {
        let first = work.reads[0].shape;
        let (unit, rows) = match &self.along {
            Along::Time(_) => (first.bytes(), work.count),
            Along::Axis(name) => {
                let axis = first.axis(name).expect("it is not independent, so it stays");
                let outer: usize = first.axes[..axis].iter().map(|axis| axis.len).product();
                (first.bytes() / outer / first.axes[axis].len, work.count * outer)
            }
        };
        for &Move { from: (read, from), to: (write, to), len, times } in &self.moves {
            let (source, target) = (work.reads[read].bytes, &mut *work.writes[write].bytes);
            let source_row =
                if let Along::Time(pops) = &self.along { pops[read] * unit } else { source.len() / rows };
            let rows = Rows { count: rows, source_row, target_row: target.len() / rows };
            for time in 0..times {
                rows.copy(&source[from * unit..], &mut target[(to + time * len) * unit..], len * unit);
            }
        }
    }
}

struct Rows {
    count: usize,
    source_row: usize,
    target_row: usize,
}

impl Rows {
    /// Copies the first `run` bytes of each row. Calling `memcpy` for each single number would be slow.
    fn copy(&self, source: &[u8], target: &mut [u8], run: usize) {
        match run {
            _ if run == self.source_row && run == self.target_row => {
                target.copy_from_slice(&source[..target.len()])
            }
            1 => self.copy_each(source, target, 1),
            2 => self.copy_each(source, target, 2),
            4 => self.copy_each(source, target, 4),
            8 => self.copy_each(source, target, 8),
            _ => self.copy_each(source, target, run),
        }
    }

    #[inline(always)]
    fn copy_each(&self, source: &[u8], target: &mut [u8], run: usize) {
        for row in 0..self.count {
            target[row * self.target_row..][..run].copy_from_slice(&source[row * self.source_row..][..run]);
        }
    }
}
