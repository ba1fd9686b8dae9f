//! Sources that own any rectangle of an input's token keep the same promises.

use retune_graph::Rectangle;
use retune_sim::Scenario;
use retune_sim::scenario::Feed;
use retune_stages::random::Case;

use crate::holds;

/// A drawn scenario with every other source cut in two along its last axis, if it has one that can be.
fn with_rectangles(seed: u64) -> Option<Scenario> {
    let (mut scenario, mut cuts) = (Scenario::draw(seed, None), 0);
    for workload in &mut scenario.programs {
        let graph = Case::new(workload.case).graph;
        for index in (0..workload.feeds.len()).step_by(2) {
            let feed = workload.feeds[index].clone();
            let shape = &graph[graph.inputs[feed.input].stream].shape;
            let [_, .., last] = &shape.axes[..] else { continue };
            let [low, high] = [0..last.len / 2, last.len / 2..last.len].map(|range| {
                let mut slice = feed.range.slice(shape);
                slice.0.insert(last.name.clone(), range);
                Rectangle::of(shape, &slice)
            });
            if low.fits(shape) {
                workload.feeds[index].range = low;
                workload.feeds.push(Feed { range: high, ..feed });
                cuts += 1;
            }
        }
    }
    if scenario.has_least_disks {
        scenario.shrink_disks();
    }
    (cuts > 0).then_some(scenario)
}

#[test]
fn rectangles_keep_the_promises_under_drawn_faults() {
    let scenarios = Vec::from_iter((0..).filter_map(with_rectangles).take(60));
    holds(0..60, |index| scenarios[index as usize].clone());
}
