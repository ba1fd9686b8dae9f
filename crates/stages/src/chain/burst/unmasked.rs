//! What masks leave of the channels that `dedisperse` reads. A masked channel gives zeros, and so adds no noise.

use std::collections::{BTreeMap, BTreeSet};

use retune_buffer::Buffer;
use retune_graph::{Firing, Graph, StageId, Statistics, StreamId, Stride, Tokens, TokensMut};

use super::whiten::Whiten;
use crate::chain::kernels::downcast;

/// The nearest `whiten` on each path to `spectra`.
pub fn whiteners(graph: &Graph, spectra: StreamId) -> Vec<StageId> {
    let (mut seen, mut unvisited, mut found) = (BTreeSet::new(), vec![spectra], vec![]);
    while let Some(stream) = unvisited.pop() {
        match graph.writer(stream).filter(|&stage| seen.insert(stage)) {
            Some(stage) if downcast::<Whiten>(&*graph[stage].op).is_some() => found.push(stage),
            Some(stage) => unvisited.extend(graph[stage].reads.iter().map(|read| read.stream)),
            None => {}
        }
    }
    found
}

/// For each channel of `spectra`, the part of its terms that these masks of its [`whiteners`] leave.
/// `None` if a stage in between does more than move, pick and add.
pub fn unmasked_parts(graph: &Graph, spectra: StreamId, masks: &[(StageId, &[u8])]) -> Option<Vec<f64>> {
    let channels = graph[spectra].shape.axes.last()?.len;
    if masks.iter().all(|(_, mask)| mask.iter().all(|&it| it == 0)) {
        return Some(vec![1.0; channels]);
    }
    let count = |counts: fn(u8) -> bool| {
        let mut tokens = BTreeMap::new();
        for &(stage, mask) in masks {
            let whiten: &Whiten = downcast(&*graph[stage].op)?;
            let mut ones = Vec::from_iter(mask.iter().map(|&it| u8::from(counts(it))));
            whiten.sort(&mut ones);
            tokens.insert(graph[stage].writes[0].stream, ones.repeat(whiten.beams));
        }
        steady_token(graph, spectra, &mut tokens)
    };
    let (left, all) = (count(|entry| entry == 0)?, count(|_| true)?);
    let parts = Vec::from_iter(left.iter().zip(all).map(|(&left, all)| f64::from(left) / f64::from(all)));
    let first = &parts[..channels];
    parts.chunks(channels).all(|beam| beam == first).then(|| first.to_vec())
}

/// A token of `stream`, if each `known` stream repeats one token for ever. The stages themselves work it out.
fn steady_token(graph: &Graph, stream: StreamId, known: &mut BTreeMap<StreamId, Vec<u8>>) -> Option<Vec<u8>> {
    if let Some(token) = known.get(&stream) {
        return Some(token.clone());
    }
    let stage = &graph[graph.writer(stream)?];
    let ([write], None, None, []) = (&stage.writes[..], stage.state, stage.on_loop, &stage.tables[..]) else {
        return None;
    };
    if !matches!(write.lineage.statistics, Statistics::Kept | Statistics::Sum(_))
        || !stage.reads.iter().all(|read| matches!(read.stride, Stride::Even))
    {
        return None;
    }
    let mut windows = vec![];
    for read in &stage.reads {
        let token = steady_token(graph, read.stream, known)?;
        let mut window = Buffer::new(token.len() * read.peek as usize);
        window.chunks_mut(token.len()).for_each(|it| it.copy_from_slice(&token));
        windows.push((&graph[read.stream].shape, window));
    }
    let reads = &Vec::from_iter(windows.iter().map(|(shape, bytes)| Tokens { shape, bytes }));
    let shape = &graph[stream].shape;
    let mut written = Buffer::zeroed(shape.bytes() * write.push as usize);
    let writes = &mut [TokensMut { shape, bytes: &mut written }];
    stage.op.fire(Firing { index: 0, reads, writes, state: None, tables: &[], abandoned: &|| false }).ok()?;
    Some(known.entry(stream).or_insert(written[..shape.bytes()].to_vec()).clone())
}
