//! Reads a program, the stages that it includes and its tables. The only I/O in this crate.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use retune_formats::{Stated, npy};
use retune_graph::{
    Checked, Contents, Diagnostic, Elem, Graph, MOST_TEXT_BYTES, Position, Program, Shape, Table, TableId,
    TableVersion,
};

use crate::chain::frame_for_weights;
use crate::registry::{define, written_in};

#[derive(Clone)]
pub struct Loaded {
    pub program: Program,
    pub graph: Graph,
    contents: Vec<Contents>,
    /// The tables that [`Loaded::set_table`] has given other contents.
    replaced: BTreeSet<usize>,
    /// The names of the tables that [`Loaded::mark_as_given`] was called for.
    given: BTreeSet<String>,
}

/// Reads and checks a program file. `defines` are the `-D` settings.
pub fn load(
    path: impl AsRef<Path>,
    defines: impl IntoIterator<Item = (String, String)>,
) -> Result<Loaded, Diagnostic> {
    let file = path.as_ref().display().to_string();
    let text =
        read_text(path.as_ref()).map_err(|error| Diagnostic::new(format!("cannot read {file}: {error}")))?;
    load_program(Program { file, text, defines: defines.into_iter().collect(), ..Program::default() })
}

/// Checks a program in memory. Files that it names and does not include are sought beside `program.file`.
pub fn load_program(mut program: Program) -> Result<Loaded, Diagnostic> {
    for (kind, span) in program.kinds()? {
        let Some(file) = written_in(&kind).filter(|file| !program.includes.contains_key(*file)) else {
            continue;
        };
        let path = beside(&program, file);
        let text = read_text(&path).map_err(|error| {
            let error = Diagnostic::new(format!("cannot read {}: {error}", path.display())).at(span, "");
            program.locate(error.help("give the path from the program file's folder"))
        })?;
        program.includes.insert(file.into(), text);
    }
    load_complete(program)
}

/// Checks a program that must include all its stages. It opens no file, so the program may be a stranger's.
pub fn load_complete(mut program: Program) -> Result<Loaded, Diagnostic> {
    let mut checked = program.check(&define)?;
    if let Some(padded) = with_short_windows(&program, &checked.graph) {
        (program, checked) = padded;
    }
    let Checked { graph, contents } = checked;
    Stated::check(&program)?;
    crate::check_bands(&graph, &Stated::of(&program)?, None)?;
    let loaded = Loaded { program, graph, contents, replaced: BTreeSet::new(), given: BTreeSet::new() };
    Ok(loaded.with_longer_frame().unwrap_or(loaded))
}

/// The program with [`Program::SHORT_WINDOWS`], if that changes its graph.
fn with_short_windows(program: &Program, graph: &Graph) -> Option<(Program, Checked)> {
    let mut writes = graph.as_written().stages.iter().flat_map(|stage| &stage.writes);
    writes.find(|write| write.lineage.made_from.is_some_and(|(_, end)| end < 1.0))?;
    let mut program = program.clone();
    program.defines.insert(Program::SHORT_WINDOWS.into(), String::new());
    let delays =
        |graph: &Graph| Vec::from_iter(graph.stages.iter().flat_map(|it| &it.reads).map(|it| it.delay));
    let checked = program.check(&define).ok().filter(|it| delays(&it.graph) != delays(graph))?;
    Some((program, checked))
}

impl Loaded {
    /// The same with a frame that repays reading the weights, unless the program states its own.
    fn with_longer_frame(&self) -> Option<Loaded> {
        let frame = Some(frame_for_weights(&self.graph)).filter(|&frame| frame > self.graph.frame)?;
        let mut program = self.program.clone();
        program.defines.entry(Program::DEFAULT_FRAME.into()).or_insert(frame.to_string());
        let Checked { graph, contents } = program.check(&define).ok().filter(|it| it.graph.frame == frame)?;
        Some(Loaded { program, graph, contents, replaced: BTreeSet::new(), given: BTreeSet::new() })
    }

    /// The same program with more `-D` settings. Tables keep what [`Loaded::set_table`] has given them.
    pub fn with_defines(
        &self,
        defines: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Loaded, Diagnostic> {
        let mut program = self.program.clone();
        program.defines.extend(defines);
        let mut loaded = Loaded { given: self.given.clone(), ..load_complete(program)? };
        for table in self.replaced.iter().copied().map(TableId) {
            let Table { name, shape } = &self.graph[table];
            let same = loaded.graph.table(name).filter(|&it| loaded.graph[it].shape == *shape);
            let same = same.ok_or_else(|| Diagnostic::new(format!("`{name}` would no longer be {shape}")))?;
            loaded.contents[same.0] = self.contents[table.0].clone();
            loaded.replaced.insert(same.0);
        }
        Ok(loaded)
    }

    /// The first contents of each of the graph's tables.
    pub fn tables(&self) -> Result<Vec<Bytes>, Diagnostic> {
        (0..self.contents.len()).map(|table| self.table(TableId(table))).collect()
    }

    /// The same, as the only version of each.
    pub fn table_versions(&self) -> Result<Vec<Vec<TableVersion>>, Diagnostic> {
        Ok(self.tables()?.into_iter().map(|bytes| vec![TableVersion::new(Position(0), bytes)]).collect())
    }

    /// Gives a table other first contents than the program does.
    pub fn set_table(&mut self, table: TableId, bytes: Bytes) -> Result<(), Diagnostic> {
        check_table(&bytes, &self.graph[table].shape)?;
        self.contents[table.0] = Contents::Generated(std::sync::Arc::new(move || bytes.to_vec()));
        self.replaced.insert(table.0);
        Ok(())
    }

    /// Whether a table's contents came by [`Loaded::set_table`], so that loading the program will not give them again.
    pub fn is_replaced(&self, table: TableId) -> bool {
        self.replaced.contains(&table.0)
    }

    /// Says that the contents which the program lists for a table are the caller's choice, and no mere default.
    pub fn mark_as_given(&mut self, table: TableId) {
        self.given.insert(self.graph[table].name.clone());
    }

    /// Whether the caller has chosen a table's contents. A program that takes over then inherits no others for it.
    pub fn is_given(&self, table: TableId) -> bool {
        let name = &self.graph[table].name;
        self.is_replaced(table) || self.given.contains(name) || self.program.defines.contains_key(name)
    }

    /// The file that a table comes from, if any.
    pub fn table_file(&self, table: TableId) -> Option<PathBuf> {
        let Contents::File { path, defined, .. } = &self.contents[table.0] else { return None };
        Some(if *defined { path.into() } else { beside(&self.program, path) })
    }

    pub fn table(&self, table: TableId) -> Result<Bytes, Diagnostic> {
        let (name, shape) = (&self.graph[table].name, &self.graph[table].shape);
        match &self.contents[table.0] {
            Contents::Generated(generate) => {
                let bytes = generate();
                assert_eq!(bytes.len(), shape.bytes(), "the default of `{name}` has the wrong size");
                Ok(bytes.into())
            }
            Contents::File { span, defined, .. } => {
                let path = self.table_file(table).expect("it is a file");
                let label =
                    format!("`{name}` is {shape}{}", if *defined { ", and -D names its file" } else { "" });
                read_table(&path, shape).map_err(|error| self.program.locate(error.at(span.clone(), label)))
            }
        }
    }
}

/// The contents of a table from a `.npy` file, which must have its shape and only finite values.
pub fn read_table(path: &Path, shape: &Shape) -> Result<Bytes, Diagnostic> {
    let bytes = npy::read_table(path, shape).map_err(|error| {
        let help = match &error.problem {
            npy::Problem::Io(problem) => format!("{problem}; check the path"),
            problem => problem.to_string(),
        };
        Diagnostic::new(format!("cannot use {} as a table", path.display())).help(help)
    })?;
    check_table(&bytes, shape)?;
    Ok(bytes)
}

/// Refuses infinities and NaNs, which would silently spoil every result that they touch.
pub fn check_table(bytes: &[u8], shape: &Shape) -> Result<(), Diagnostic> {
    let part = match shape.elem.real() {
        Elem::F32 => bytes.as_chunks().0.iter().position(|&part| !f32::from_le_bytes(part).is_finite()),
        Elem::F64 => bytes.as_chunks().0.iter().position(|&part| !f64::from_le_bytes(part).is_finite()),
        _ => None,
    };
    let Some(part) = part else { return Ok(()) };
    let (element, mut stride) = (part * shape.elem.real().bytes() / shape.elem.bytes(), shape.elements());
    let place = shape.axes.iter().map(|axis| {
        stride /= axis.len;
        format!("{}={}", axis.name, element / stride % axis.len)
    });
    Err(Diagnostic::new(format!(
        "the table's value at [{}] is not finite",
        place.collect::<Vec<_>>().join(", ")
    ))
    .help("replace each NaN and infinity, with zero if it is to be left out"))
}

fn beside(program: &Program, file: &str) -> PathBuf {
    Path::new(&program.file).with_file_name("").join(file)
}

fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = vec![];
    std::fs::File::open(path)?.take(MOST_TEXT_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > MOST_TEXT_BYTES {
        return Err(io::Error::other("it is longer than 1 MiB; keep large tables in .npy files"));
    }
    String::from_utf8(bytes).map_err(|_| io::Error::other("it is not UTF-8 text"))
}
