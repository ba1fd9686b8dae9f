//! The words that tell a gateway how its packets hold their samples.

use std::num::NonZeroU32;

use miette::{IntoDiagnostic, Result, ensure};
use retune_formats::layout::Layout;
use retune_graph::Shape;

#[derive(clap::Args)]
pub struct LayoutArgs {
    /// How packets hold their samples: plain, meerkat-digitiser, meerkat-fengine, vdif, or a layout's file
    /// [default: plain, but only from senders whose own descriptors say so]
    #[arg(long, value_name = "PRESET|FILE")]
    layout: Option<String>,
    /// How many antennas each heap has, side by side in every sample [default: 1]
    #[arg(long, value_name = "N")]
    heap_antennas: Option<NonZeroU32>,
    /// A heap's length along other axes, such as channel=16,time=256
    #[arg(long, value_name = "AXIS=N", value_parser = length, value_delimiter = ',')]
    heap: Vec<(String, NonZeroU32)>,
    /// By how much the timestamp rises with each sample or spectrum
    #[arg(long, value_name = "N")]
    timestamp_step: Option<NonZeroU32>,
    /// What the packets call each of the input's antennas, in order [default: its index]
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    antenna_ids: Option<Vec<u64>>,
    /// For VDIF: all the input's stations in order, each as a number or two letters
    #[arg(long, value_name = "ID", value_parser = station, value_delimiter = ',')]
    stations: Option<Vec<u16>>,
    /// For VDIF: the threads of each station, in order [default: from 0]
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    threads: Option<Vec<u16>>,
}

impl LayoutArgs {
    pub fn is_stated(&self) -> bool {
        self.layout.is_some()
    }

    pub fn layout(self, token: &Shape) -> Result<Layout> {
        let mut layout = Layout::load(self.layout.as_deref().unwrap_or("plain")).into_diagnostic()?;
        let mut lengths = self.heap;
        lengths.extend(token.axes.first().map(|it| it.name.clone()).zip(self.heap_antennas));
        while let Some((axis, len)) = lengths.pop() {
            ensure!(lengths.iter().all(|it| it.0 != axis), "a heap's length along `{axis}` is given twice");
            layout.heap.insert(axis, len);
        }
        layout.step = self.timestamp_step.or(layout.step);
        layout.antenna_ids = self.antenna_ids.unwrap_or(layout.antenna_ids);
        layout.stations = self.stations.unwrap_or(layout.stations);
        layout.threads = self.threads.unwrap_or(layout.threads);
        Ok(layout)
    }
}

fn length(word: &str) -> Result<(String, NonZeroU32), &'static str> {
    let length = word.split_once('=').and_then(|(axis, len)| Some((axis.into(), len.parse().ok()?)));
    length.ok_or("expected an axis and a length, such as channel=16")
}

fn station(word: &str) -> Result<u16, &'static str> {
    let letters = <[u8; 2]>::try_from(word.as_bytes()).ok().filter(|it| it.is_ascii());
    word.parse()
        .ok()
        .or(letters.map(u16::from_be_bytes))
        .ok_or("expected a number below 65536, or two letters")
}
