//! Finds the kernel that covers the most of a chain.

use std::any::Any;

use retune_graph::{Chain, Elem, Op, Recipe, Shape, Stage};

use super::beams::Detection;
use super::correlator::Correlator;
use super::costs::KernelCosts;
use super::fourier::Transforms;
use super::intake::Layout;
use super::multipliers::Multiplies;
use super::pipeline::Pipeline;
use super::tokenwise::{Light, Tokenwise};
use super::unpacker::LoneUnpack;
use crate::chain::baseline::Baseline;
use crate::chain::beamform::Beamform;
use crate::chain::channelize::Channelize;
use crate::chain::correct::Correct;
use crate::chain::correlate::Correlate;
use crate::chain::detect::{Detect, PartialPowers, Products, is_wide};
use crate::chain::feeds::{pols, spectrum};
use crate::chain::fourier::Fourier;
use crate::chain::peak::Peak;
use crate::chain::unpack::Unpack;

pub fn recipe<S: Multiplies>(simd: S, costs: KernelCosts, chain: &Chain) -> Option<Box<dyn Recipe>> {
    let first = &chain.graph[*chain.stages.first()?];
    let read = chain.graph[first.reads.first()?.stream].shape.sliced(chain.slice);
    let op = &*first.op;
    if let Some(&op) = downcast::<Correlate>(op) {
        let op = Correlate { channels: read.axes[1].len, ..op };
        return Some(Box::new(Correlator { simd, costs, op }));
    }
    if downcast::<Fourier>(op).is_some() {
        return Some(Box::new(Transforms::new(simd, costs, first.op.clone(), &read)));
    }
    if let Some(pipeline) = pipeline(simd, costs, chain) {
        return Some(Box::new(pipeline));
    }
    if let Some(&op) = downcast::<Unpack>(op) {
        let share = read.elements() as f64 / chain.graph[first.reads[0].stream].shape.elements() as f64;
        return Some(Box::new(LoneUnpack {
            simd,
            op,
            places: read.elements() / op.bytes,
            seconds: share * op.seconds(),
        }));
    }
    let light = match (downcast::<Detect>(op), downcast::<Peak>(op)) {
        (Some(detect), _) if detect.products == Products::Power => {
            Light::Detect { integrate: detect.integrate }
        }
        (_, Some(peak)) => Light::Peak(*peak),
        _ if downcast::<Correct>(op).is_some() => Light::Correct,
        _ if downcast::<Baseline>(op).is_some() => Light::Baseline,
        _ => return super::burst::recipe(simd, costs, chain),
    };
    Some(Box::new(Tokenwise { simd, costs, stage: light, elements: read.elements() }))
}

fn pipeline<S: Multiplies>(simd: S, costs: KernelCosts, chain: &Chain) -> Option<Pipeline<S>> {
    let written = |stage: &Stage| chain.graph[stage.writes[0].stream].shape.sliced(chain.slice);
    // A stage on a loop is sequential, so it gets a kernel to itself.
    let all = chain.stages.iter().map(|&id| &chain.graph[id]);
    let fusable = all.clone().take_while(|stage| !stage.is_sequential()).count().max(1);
    let stages = Vec::from_iter(all.take(fusable));

    let unpack = downcast::<Unpack>(&*stages[0].op)
        .copied()
        .filter(|op| op.is_along_time && stages.get(1).is_some_and(is::<Channelize>));
    let channelizes = unpack.is_some() || is::<Channelize>(&stages[0]);
    let layout = if channelizes { None } else { Some(Layout::of(chain.graph, &stages)?) };
    let (before, stages) =
        stages.split_at(layout.as_ref().map_or(unpack.iter().len(), |layout| layout.stages));
    let first = stages.first().filter(|it| channelizes || is::<Correct>(it) || is::<Beamform>(it));
    let (read, channels) = match first {
        Some(first) => {
            (chain.graph[first.reads[0].stream].shape.sliced(chain.slice), written(first).axes.last()?.len)
        }
        None => Some(written(before.last()?))
            .and_then(|spectra| Some((spectra.clone(), many_channels(&spectra)?)))?,
    };
    let (antennas, pols) = (read.axes[0].len, pols(&read));

    let mut stages = stages.iter().copied().peekable();
    let channelize = stages.next_if(is::<Channelize>).map(|stage| stage.op.clone());
    let corrects = stages.next_if(is::<Correct>).is_some();
    let beams = stages.next_if(is::<Beamform>).map(|stage| written(stage).axes[0].len);
    let detection = stages.next().filter(|_| beams.is_some()).and_then(|stage| {
        let whole =
            downcast::<Detect>(&*stage.op).map(|op| (Detection::Whole(op.integrate as u64), op.products));
        let partial = downcast::<PartialPowers>(&*stage.op).filter(|_| !is_wide(&written(stage)));
        whole.or(partial.map(|op| (Detection::Partial(op.parts), op.products)))
    });
    let detection = detection.filter(|(detection, products)| {
        powers_fit(antennas, pols as u64 * detection.parts().max_len(), *products)
    });
    Some(Pipeline {
        simd,
        costs,
        antennas,
        pols,
        channels,
        unpack,
        channelize,
        layout,
        corrects,
        beams,
        detection: detection.map(|(detection, _)| detection),
        products: detection.map_or(Products::Power, |(_, products)| products),
        push: before.last().filter(|_| first.is_none()).map_or(1, |stage| stage.writes[0].push),
    })
}

/// How many channels these voltages have, if they are in the chain's order and fill vectors. The intake then puts them
/// in that order faster than the general stages do, whatever reads them.
fn many_channels(voltages: &Shape) -> Option<usize> {
    let lengths @ [_, pols, channels] =
        [voltages.axes.first()?.len, pols(voltages), voltages.axes.last()?.len];
    (pols <= 2 && channels >= 32 && *voltages == spectrum(Elem::Ci8, "antenna", lengths)).then_some(channels)
}

/// Whether detected powers always fit 64 bits. Those that might not are left to `detect`'s own kernel.
fn powers_fit(antennas: usize, terms: u64, products: Products) -> bool {
    let greatest_beam = antennas as u128 * 2 * 128 * 128;
    greatest_beam.pow(2).saturating_mul(terms.into()) <= products.max_in_word()
}

fn is<T: Op>(stage: &&Stage) -> bool {
    downcast::<T>(&*stage.op).is_some()
}

pub fn downcast<T: Op>(op: &dyn Op) -> Option<&T> {
    (op as &dyn Any).downcast_ref()
}
