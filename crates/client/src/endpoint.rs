//! Finding inputs and outputs by name, and checking slices of them.

use retune_graph::{Endpoint, Graph, Shape, Slice};

use crate::{Error, Result};

/// The input's number, and the shape of its tokens.
pub fn find_input<'a>(graph: &'a Graph, name: &str) -> Result<(usize, &'a Shape)> {
    find(graph, &graph.inputs, "input", name)
}

/// The output's number, and the shape of its tokens.
pub fn find_output<'a>(graph: &'a Graph, name: &str) -> Result<(usize, &'a Shape)> {
    find(graph, &graph.outputs, "output", name)
}

fn find<'a>(graph: &'a Graph, all: &[Endpoint], what: &str, name: &str) -> Result<(usize, &'a Shape)> {
    match all.iter().position(|endpoint| endpoint.name == name) {
        Some(index) => Ok((index, &graph[all[index].stream].shape)),
        None => Err(Error::unknown(what, name, all.iter().map(|endpoint| endpoint.name.as_str()))),
    }
}

/// Fails unless the slice is a part of such a token.
pub fn check_slice(shape: &Shape, slice: &Slice) -> Result<()> {
    shape.check_slice(slice).map_err(Error::Invalid)
}
