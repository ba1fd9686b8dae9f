//! A checked program.

use std::collections::BTreeMap;
use std::path::PathBuf;

use pyo3::prelude::*;
use retune_formats::Stated;
use retune_graph::{Endpoint, Graph, Program, TableId};

use crate::arrays::{Lent, Owned, Token, token};
use crate::labels::{Labels, labels};
use crate::waiting::compute;
use crate::{errors, offline};

#[pyclass]
pub struct Loaded(pub retune_stages::Loaded);

pub fn table_tokens(graph: &Graph) -> Vec<(String, Token)> {
    graph.tables.iter().map(|table| (table.name.clone(), token(&table.shape))).collect()
}

impl Loaded {
    fn tokens(&self, endpoints: &[Endpoint]) -> Vec<(String, Token)> {
        endpoints.iter().map(|end| (end.name.clone(), token(&self.0.graph[end.stream].shape))).collect()
    }
}

#[pymethods]
impl Loaded {
    #[new]
    fn new(
        py: Python<'_>,
        file: String,
        text: String,
        defines: BTreeMap<String, String>,
        includes: BTreeMap<String, String>,
    ) -> PyResult<Loaded> {
        let program = Program { file, text, defines, includes };
        py.detach(|| retune_stages::load_program(program)).map(Loaded).map_err(errors::program)
    }

    /// The program's text, and its settings.
    fn source(&self) -> (String, BTreeMap<String, String>) {
        (self.0.program.text.clone(), self.0.program.defines.clone())
    }

    /// Refuses an output that files of this name could not hold.
    fn check_recording(&self, output: &str, path: PathBuf, feeds: &str) -> PyResult<()> {
        crate::recording::check(&self.0, output, &path, feeds)
    }

    fn inputs(&self) -> Vec<(String, Token)> {
        self.tokens(&self.0.graph.inputs)
    }

    fn outputs(&self) -> Vec<(String, Token)> {
        self.tokens(self.0.graph.outputs.kept())
    }

    fn tables(&self) -> Vec<(String, Token)> {
        table_tokens(&self.0.graph)
    }

    fn labels(&self, output: &str, start: Option<&str>) -> PyResult<Labels> {
        labels(&self.0.graph, Stated::of(&self.0.program).map_err(errors::program)?, output, start)
    }

    fn bands(&self) -> Vec<(String, crate::labels::Band)> {
        let (graph, convert) = (&self.0.graph, crate::labels::band);
        graph
            .inputs
            .iter()
            .filter_map(|input| Some((input.name.clone(), convert(graph[input.stream].band?))))
            .collect()
    }

    fn includes(&self) -> BTreeMap<String, String> {
        self.0.program.includes.clone()
    }

    fn describe(&self) -> String {
        self.0.graph.to_string()
    }

    fn table(&self, py: Python<'_>, table: usize) -> PyResult<Owned> {
        py.detach(|| self.0.table(TableId(table)).map(|it| Owned::copy_of(&it))).map_err(errors::program)
    }

    fn table_file(&self, table: usize) -> Option<PathBuf> {
        self.0.table_file(TableId(table))
    }

    fn set_table(&mut self, table: usize, contents: Lent) -> PyResult<()> {
        self.0.set_table(TableId(table), contents.copied()).map_err(errors::program)
    }

    fn mark_as_given(&mut self, table: usize) {
        self.0.mark_as_given(TableId(table));
    }

    /// By the reference if `threads` is zero.
    fn run(&self, py: Python<'_>, inputs: Vec<Lent>, threads: usize) -> PyResult<Vec<Owned>> {
        let tables = py.detach(|| self.0.table_versions()).map_err(errors::program)?;
        let (graph, inputs) = (&self.0.graph, inputs.iter().map(Lent::shared).collect::<Vec<_>>());
        let outputs = compute(py, |unwanted| match threads {
            0 => offline::interpreted(graph, &tables, &inputs, unwanted),
            _ => offline::compiled(graph, &tables, &inputs, threads, unwanted),
        });
        outputs?.map_err(errors::fault)
    }
}
