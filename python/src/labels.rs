//! The times and frequencies of an output.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use retune_formats::{Stated, parse_time};
use retune_graph::{ChannelOrder, DeclaredBand, Graph, Sideband, suggest};

use crate::errors;

/// When token 0 begins, in nanoseconds of Unix time; the seconds between tokens; and the channels' frequencies.
pub type Labels = (Option<i64>, f64, Option<Vec<f64>>);

pub fn labels(graph: &Graph, stated: Stated, output: &str, start: Option<&str>) -> PyResult<Labels> {
    let (index, _) = retune_client::find_output(graph, output).map_err(errors::cluster)?;
    let start = start.map(parse_time).transpose();
    let start = start.map_err(|error| PyValueError::new_err(error.to_string()))?.or(stated.start);
    let observation = stated.observation(start.unwrap_or_default()).map_err(errors::program)?;
    let labels = retune_formats::Labels::new(graph, graph.outputs[index].stream, observation);
    let first = start.map(|_| i64::try_from(labels.time(0).as_nanosecond())).transpose();
    let first =
        first.map_err(|_| PyValueError::new_err("NumPy holds only times in the years 1678 to 2261"))?;
    Ok((first, labels.interval(), labels.band().map(|band| band.frequencies())))
}

/// The middle, the width, the sideband and the channels' order.
pub type Band = (f64, f64, String, Option<String>);

pub fn band(band: DeclaredBand) -> Band {
    (band.middle, band.width, band.sideband.name().into(), band.order.map(|order| order.name().into()))
}

#[pyfunction]
pub fn frequencies(band: Band, channels: usize) -> PyResult<Vec<f64>> {
    fn choose<T: Copy>(word: &str, choices: &[(&str, T)]) -> PyResult<T> {
        let choice = choices.iter().find(|(name, _)| *name == word).map(|&(_, choice)| choice);
        let help = || suggest(word, choices.iter().map(|(name, _)| *name));
        choice.ok_or_else(|| PyValueError::new_err(format!("a band cannot be `{word}`; {}", help())))
    }
    let (middle, width, sideband, order) = band;
    let order = order.map(|order| choose(&order, &ChannelOrder::NAMES)).transpose()?;
    let band = DeclaredBand { middle, width, sideband: choose(&sideband, &Sideband::NAMES)?, order };
    Ok((0..channels).map(|channel| band.frequency(channel, channels)).collect())
}
