//! Finds the delays that a program takes out of its spectra before it applies a table of gains.

use std::collections::BTreeSet;

use retune_graph::{Graph, TableId};

use super::channelize::Channelize;
use super::kernels::downcast;

/// How a `channelize` follows the sky.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tracked {
    pub delays: TableId,
    pub max_delay: usize,
    pub positions_per_spectrum: f64,
}

/// The gains apply to spectra with different delays, or whose delays do not count time as the run does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NoCommonDelays;

/// The tracking of the spectra to which the table `gains` is applied. `None` if they have no delays.
pub fn tracking_before(graph: &Graph, gains: TableId) -> Result<Option<Tracked>, NoCommonDelays> {
    let mut unvisited =
        Vec::from_iter(graph.planned_stages().filter(|&it| graph[it].tables.contains(&gains)));
    let (mut seen, mut found) = (BTreeSet::new(), Vec::new());
    while let Some(stage) = unvisited.pop().map(|id| &graph[id]) {
        let Some(op) = downcast::<Channelize>(&*stage.op) else {
            let writers = stage.reads.iter().filter_map(|read| graph.writer(read.stream));
            unvisited.extend(writers.filter(|&it| seen.insert(it)));
            continue;
        };
        let Some((geometry, &delays)) = op.tracking.zip(stage.tables.last()) else {
            found.push(None);
            continue;
        };
        if geometry.start != stage.life.origin.in_tokens(graph[stage.reads[0].stream].rate) {
            return Err(NoCommonDelays);
        }
        let positions_per_spectrum = stage.rate.per as f64 / stage.rate.count as f64;
        found.push(Some(Tracked { delays, max_delay: geometry.max_delay, positions_per_spectrum }));
    }
    found.dedup();
    if found.len() > 1 { Err(NoCommonDelays) } else { Ok(found.pop().flatten()) }
}
