//! Lengthens the default frame of a program with short integrations. See `journal/short-integrations.md`.
//!
//! A task reads all of a beamformer's weights, however few spectra its frame has.

use retune_graph::{Graph, Position};

use super::beamform::Beamform;
use super::kernels::downcast;

/// A longer frame than these allow would take more memory, and save no time that a cluster shows.
const WEIGHT_BYTES_PER_INPUT_BYTE: u64 = 8;
const MOST_SPECTRA: u64 = 32;

/// Beyond these, delay matters more.
const MOST_BYTES: u64 = 32 << 20;
const MOST_POSITIONS: u64 = 1 << 16;

/// The graph's frame, doubled for as long as some beamformer would wait for its weights.
pub fn frame_for_weights(graph: &Graph) -> u64 {
    // Only the largest input counts, so that flags beside the samples do not halve the frame.
    let input_bytes = |frame: u64| {
        let bytes = graph.inputs.iter().enumerate().map(|(index, input)| {
            graph
                .input_before(index, Position(frame))
                .saturating_mul(graph[input.stream].shape.bytes() as u64)
        });
        bytes.max().unwrap_or(0)
    };
    let is_wanted = |frame: u64| {
        let mut beamformers = graph.stages.iter().filter(|stage| downcast::<Beamform>(&*stage.op).is_some());
        beamformers.any(|stage| {
            let worthwhile = graph[stage.tables[0]].shape.bytes() as u64 / WEIGHT_BYTES_PER_INPUT_BYTE;
            stage.rate.count_in(frame) <= MOST_SPECTRA && input_bytes(frame) <= worthwhile.min(MOST_BYTES)
        })
    };
    let mut frame = graph.frame;
    while frame <= MOST_POSITIONS / 2 && is_wanted(2 * frame) {
        frame *= 2;
    }
    frame
}
