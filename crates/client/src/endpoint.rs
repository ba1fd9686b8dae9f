//! Finding inputs and outputs by name, and checking slices of them.

use retune_graph::{Endpoint, Graph, Shape, Slice};

use crate::{Error, Result};

/// The input's number, and the shape of its tokens.
pub fn find_input<'a>(graph: &'a Graph, name: &str) -> Result<(usize, &'a Shape)> {
    find(graph, graph.inputs.iter().enumerate(), "input", name)
}

/// The output's number, and the shape of its tokens.
pub fn find_output<'a>(graph: &'a Graph, name: &str) -> Result<(usize, &'a Shape)> {
    find(graph, graph.outputs.iter().enumerate(), "output", name)
}

fn find<'a>(
    graph: &'a Graph,
    all: impl Iterator<Item = (usize, &'a Endpoint)> + Clone,
    what: &str,
    name: &str,
) -> Result<(usize, &'a Shape)> {
    match all.clone().find(|(_, endpoint)| endpoint.name == name) {
        Some((index, endpoint)) => Ok((index, &graph[endpoint.stream].shape)),
        None => Err(Error::unknown(what, name, all.map(|(_, endpoint)| endpoint.name.as_str()))),
    }
}

/// Fails unless the slice is a part of such a token.
pub fn check_slice(shape: &Shape, slice: &Slice) -> Result<()> {
    shape.check_slice(slice).map_err(Error::Invalid)
}
