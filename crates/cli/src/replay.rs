//! Gives `run` and `reference` the tables that one program of a run had, from a saved history.

use std::path::{Path, PathBuf};

use miette::{IntoDiagnostic, Result, bail, ensure};
use retune_formats::Reader;
use retune_formats::history::{Folder, GuestRecord, History, Version};
use retune_graph::{Graph, Position, Program, TableId, TableVersion, suggest};
use retune_stages::Loaded;

use crate::log::note;

pub struct Replay {
    folder: Folder,
    history: History,
    /// `None` for the submitted program.
    pub guest: Option<GuestRecord>,
}

impl Replay {
    pub fn open(folder: PathBuf, guest: Option<&str>, loaded: &mut Loaded) -> Result<Replay> {
        let folder = Folder(folder);
        let history = folder.history().into_diagnostic()?;
        let Some(name) = guest else {
            expect_submitted(&history, loaded)?;
            return Ok(Replay { folder, history, guest: None });
        };
        let Some(guest) = history.guests.iter().find(|it| it.unique_name() == name).cloned() else {
            let help = suggest(name, history.guests.iter().map(GuestRecord::unique_name));
            bail!(help = help, "the history lists no guest `{name}` with tables");
        };
        ensure!(
            guest.is_aligned,
            help =
                "its first input must have the rate of the run's, and it must start at a token of each input",
            "`{name}` cannot be replayed, since its positions are not those of the run"
        );
        // A guest that was not given these has the run's.
        let own = loaded.program.parameters()?;
        let inherited = ["sample_rate", "frequency"]
            .into_iter()
            .filter(|&name| own.real(name).is_some() && !loaded.program.defines.contains_key(name));
        let inherited = Vec::from_iter(
            inherited.filter_map(|name| Some((name.to_owned(), guest.defines.get(name)?.clone()))),
        );
        if !inherited.is_empty() {
            *loaded = loaded.with_defines(inherited)?;
        }
        check_rates(&history, &guest, &loaded.graph)?;
        if guest.defines.contains_key(Program::RUN_CLOCK) {
            loaded.graph = loaded.graph.clone().starting_at(guest.from);
        }
        Ok(Replay { folder, history, guest: Some(guest) })
    }

    /// The run's name for one of the program's tables.
    fn in_run(&self, table: &str) -> String {
        self.guest.as_ref().map_or_else(|| table.into(), |guest| format!("{}.{table}", guest.name))
    }

    /// The program's own count for a position of the run.
    fn own(&self, position: Position) -> Position {
        Position(position.0.saturating_sub(self.guest.as_ref().map_or(0, |guest| guest.from.0)))
    }

    /// The versions of each table that a history has for these inputs.
    pub fn versions(&self, loaded: &Loaded, inputs: &[Reader]) -> Result<Vec<Vec<TableVersion>>> {
        let (graph, Replay { folder, history, guest }) = (&loaded.graph, self);
        let ends: Vec<u64> = inputs.iter().map(Reader::tokens).collect();
        let mut front = graph.front(Position(1 << 56), &ends);
        let needed = graph.tables_needed(&front);
        // The horizon does not go on for a stage that was removed, although the replay does.
        for (stage, firings) in graph.stages.iter().zip(front.firings.iter_mut()) {
            let names = stage.tables.iter().map(|&table| &graph[table].name);
            let mut names = names.map(|name| guest.as_ref().map_or(name.clone(), |it| it.unique_table(name)));
            if names.all(|name| history.removed.contains(&name)) {
                *firings = 0;
            }
        }
        if let Some(Position(horizon)) =
            history.horizon.filter(|&it| self.own(it) < graph.tables_needed(&front))
        {
            bail!(
                help = "save it again",
                "the history is complete only up to position {horizon}, and the input is longer"
            );
        }
        // A guest's tables are called `guest.theirs`, and no bit of the host depends on them.
        let is_a_guests =
            |table: &str| table.split_once('.').is_some_and(|(scope, _)| !graph.has_name(scope));
        let is_foreign = |it: &&Version| match guest {
            Some(guest) => guest.owns(it) && graph.table(&it.table[guest.name.len() + 1..]).is_none(),
            None => graph.table(&it.table).is_none() && !is_a_guests(&it.table),
        };
        if let Some(other) = history.versions.iter().find(is_foreign) {
            bail!(
                "the history is of {}, with a table `{}` that this program lacks",
                history.program,
                other.table
            );
        }
        let versions = |(index, table): (usize, &retune_graph::Table)| {
            let (mut versions, name) = (vec![], self.in_run(&table.name));
            let listed = history.of(&name).filter(|it| guest.as_ref().is_none_or(|guest| guest.owns(it)));
            let listed = Vec::from_iter(listed.filter(|it| self.own(it.from) < needed.max(Position(1))));
            // Of the versions up to a guest's start, only the last is used.
            for version in
                listed.chunk_by(|a, b| self.own(a.from) == self.own(b.from)).filter_map(<[_]>::last)
            {
                let own = || loaded.table(TableId(index)).ok().filter(|bytes| version.is(bytes));
                let Some(bytes) = folder.contents(version, &table.shape).or_else(own) else {
                    bail!(
                        help = format!(
                            "give the run's -D settings, or put it at {}",
                            folder.path(version).display()
                        ),
                        "the history has no {} for `{}` from position {}, which came from {}",
                        table.shape,
                        table.name,
                        version.from.0,
                        version.origin
                    );
                };
                versions.push(TableVersion::new(self.own(version.from), bytes));
            }
            if versions.first().is_none_or(|first| first.from > Position(0)) {
                bail!("the history of `{}` does not go back to position 0", table.name);
            }
            Ok(versions)
        };
        graph.tables.iter().enumerate().map(versions).collect()
    }
}

/// Refuses a guest whose file gives a stage another rate than it had in the run, if the stage must tell the time by that.
/// A guest has the rates of the streams that it reads, whatever its file says.
fn check_rates(history: &History, guest: &GuestRecord, graph: &Graph) -> Result<()> {
    let name = guest.unique_name();
    let rate = |input: usize| graph[graph.inputs[input].stream].rate.to_string();
    let is_right = |input: usize| input == 0 || guest.rates.get(input) == Some(&rate(input));
    // Only the right rate tells whether a stage reaches the horizon, beyond which its table may have changed unseen.
    let is_open = history.horizon.is_some() && !guest.rates.is_empty();
    let changes = |&table: &TableId| {
        let own = &graph[table].name;
        (is_open && !history.removed.contains(&guest.unique_table(own)))
            || history.of(&format!("{}.{own}", guest.name)).any(|it| guest.owns(it) && it.from > guest.from)
    };
    for stage in
        graph.stages.iter().filter(|it| it.tables.iter().any(changes) || it.op.starting_at(0.0).is_some())
    {
        // Where inputs meet, their rates agree.
        let inputs = Vec::from_iter(stage.reads.iter().flat_map(|read| graph.inputs_behind(read.stream)));
        let Some(&input) = inputs.first().filter(|_| !inputs.iter().any(|&it| is_right(it))) else {
            continue;
        };
        let input_name = &graph.inputs[input].name;
        let Some(had) = guest.rates.get(input) else {
            bail!(
                help = "save the history again, or give that guest a line such as `rates = [\"1\", \"1/8\"]` in guests.toml, \
                        with the tokens of each input for each position",
                "the history does not say which rate the input `{input_name}` of `{name}` had"
            );
        };
        bail!(
            help = "state that rate with `every` on the input, which changes nothing else",
            "the input `{input_name}` of `{name}` had {had} of a token for each position, but this program gives it {}",
            rate(input)
        );
    }
    Ok(())
}

/// Refuses a program that is one of the run's guests and not its first, whose tables it would silently be given.
fn expect_submitted(history: &History, loaded: &Loaded) -> Result<()> {
    let (program, graph) = (&loaded.program, &loaded.graph);
    let versions = |guest: Option<&GuestRecord>, table: &str| match guest {
        Some(guest) => Vec::from_iter(
            history.of(&format!("{}.{table}", guest.name)).filter(|it| guest.owns(it)).cloned(),
        ),
        None => Vec::from_iter(history.of(table).cloned()),
    };
    let has_settings = |guest: Option<&GuestRecord>| {
        let defines = guest.map_or(&history.defines, |it| &it.defines);
        program.defines.iter().filter(|(name, _)| !name.starts_with('@')).all(|(name, value)| {
            // A path or a number has many spellings, and Python gives a table none.
            let contents = graph.table(name).and_then(|table| loaded.table(table).ok());
            let is_equal = |theirs: &String| {
                theirs == value || value.parse::<f64>().is_ok_and(|it| theirs.parse() == Ok(it))
            };
            contents.is_some_and(|bytes| versions(guest, name).first().is_some_and(|it| it.is(&bytes)))
                || defines.get(name).is_some_and(is_equal)
        })
    };
    let is_file = |file: &str| Path::new(file).file_name() == Path::new(&program.file).file_name();
    let likeness = |guest: Option<&GuestRecord>| {
        let has_settings = has_settings(guest);
        (has_settings, has_settings && is_file(guest.map_or(&history.program, |it| &it.program)))
    };
    let has_tables = |guest: &&GuestRecord| {
        graph.tables.iter().all(|table| !versions(Some(guest), &table.name).is_empty())
    };
    let alike = history.guests.iter().filter(|it| has_tables(it) || is_file(&it.program));
    let Some(guest) = alike.rev().max_by_key(|&it| likeness(Some(it))) else { return Ok(()) };
    let name = guest.unique_name();
    ensure!(
        likeness(None) >= likeness(Some(guest)),
        help = format!("add --guest {name}, and give it the input from where that began"),
        "this is the program of `{name}`, and not the one that the run was submitted with"
    );
    note!("note: this replays the program that was submitted; for `{name}`, add --guest {name}");
    Ok(())
}
