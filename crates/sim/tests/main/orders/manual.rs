//! A model of the rules in docs/guests.md and docs/live-tables.md. It is told only the orders that were given, and
//! says which must be refused, and what each output must then be. It uses no code of the product.

use std::collections::BTreeMap;

use super::commands::{Join, Leave};
use super::recipe::{FLAG_STRETCH, Recipe, Tail, sample};

/// The order would lose a table that was set live.
#[derive(Debug)]
pub struct Refused;

#[derive(Clone, Debug)]
pub struct Manual {
    /// In the order in which they joined. The first was submitted.
    pub programs: Vec<Program>,
    /// Which program begins a scan where.
    pub scans: BTreeMap<u64, usize>,
    /// Whether the last order has changed the gains of a scan that was queued.
    pub has_changed_a_queued_scan: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Program {
    pub name: String,
    pub recipe: Recipe,
    pub start: u64,
    /// The stream that its `x` reads.
    pub reads: Stream,
    /// Where it was told to end.
    pub end: Option<u64>,
    pub has_failed: bool,
    pub table: Option<Table>,
    pub is_replacement: bool,
    mends: Option<usize>,
    /// Of its outputs that have an end.
    lengths: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Stream {
    #[default]
    Input,
    /// The stream `y` of a program.
    Gained(usize),
    Output(usize, &'static str),
}

#[derive(Clone, Debug, Default)]
pub struct Table {
    /// What it came with.
    pub own: i32,
    /// What was set live, for it or for a table that it carries on from.
    pub live: BTreeMap<u64, i32>,
    is_given: bool,
    /// Whether it carries on from whichever program comes before its own.
    follows: bool,
    /// The program whose table it carries on from.
    parent: Option<usize>,
    /// The position of the first version that was set for this very table.
    first_set: Option<u64>,
}

impl Table {
    pub fn at(&self, position: u64) -> i32 {
        self.live_at(position).unwrap_or(self.own)
    }

    fn live_at(&self, position: u64) -> Option<i32> {
        self.live.range(..=position).next_back().map(|it| *it.1)
    }

    fn is_live_before(&self, position: u64) -> bool {
        self.live.range(..position).next().is_some()
    }

    fn inherits_at(&self, position: u64) -> bool {
        self.first_set.is_none_or(|first| position < first)
    }
}

impl Program {
    pub fn in_run(&self, own: &str) -> String {
        if self.name.is_empty() { own.into() } else { format!("{}.{own}", self.name) }
    }

    pub fn is_cancelled(&self) -> bool {
        !self.name.is_empty() && self.end.is_some_and(|end| end <= self.start)
    }
}

/// The orders.
impl Manual {
    pub fn new(recipe: &Recipe) -> Manual {
        let table = recipe.gains.map(|own| Table { own, ..Table::default() });
        let submitted = Program { recipe: recipe.clone(), table, ..Program::default() };
        Manual { programs: vec![submitted], scans: BTreeMap::new(), has_changed_a_queued_scan: false }
    }

    pub fn set(&mut self, program: usize, gains: i32, at: u64) {
        // What is set for a program that has yet to start comes before all that it has inherited for its start.
        let (start, table) = (self.programs[program].start, self.table(program));
        if table.inherits_at(start) && table.parent.is_some() {
            for inherited in Vec::from_iter(table.live.keys().copied().filter(|&it| at < it && it <= start)) {
                for member in self.family(program, inherited) {
                    self.table_mut(member).live.remove(&inherited);
                }
            }
        }
        let table = self.table_mut(program);
        table.first_set = Some(table.first_set.unwrap_or(at).min(at));
        for member in self.family(program, at) {
            self.table_mut(member).live.insert(at, gains);
        }
    }

    pub fn fail(&mut self, program: usize) {
        let program = &mut self.programs[program];
        program.has_failed = true;
        program.lengths.insert("out", program.recipe.fails_at.expect("it can fail"));
    }

    /// `add` or `replace`, with the guest's `x` reading this stream.
    pub fn join(&self, join: &Join, start: u64, reads: Stream) -> Result<Manual, Refused> {
        let (mut new, guest) = (self.clone(), self.programs.len());
        let own = join.recipe.gains.map(|listed| join.given.unwrap_or(listed));
        new.programs.push(Program {
            name: join.name.clone(),
            recipe: join.recipe.clone(),
            start,
            reads,
            table: own.map(|own| Table { own, is_given: join.given.is_some(), ..Table::default() }),
            is_replacement: join.replaces,
            mends: join.mends.as_ref().map(|name| self.called(name)),
            ..Program::default()
        });
        if join.replaces {
            new.scans.split_off(&start);
            new.scans.insert(start, guest);
        }
        let mut settled = Vec::new();
        if let Some(theirs) = &join.carries {
            let parent = self.called(theirs.strip_suffix(".gains").expect("it is a guest's"));
            let (old, table) = (self.table(parent), new.table_mut(guest));
            (table.live, table.parent) = (old.live.clone(), Some(parent));
            if old.own != table.own {
                table.live.entry(0).or_insert(old.own);
            }
            settled.extend([parent].into_iter().chain(new.candidates(guest).first().copied()));
        } else if own.is_some() && !join.drops && (join.replaces || join.mends.is_some()) {
            settled.extend(new.inherit(guest)?);
        }
        if join.replaces && !join.drops && new.would_lose(guest, &settled, u64::MAX) {
            return Err(Refused);
        }
        if join.replaces {
            (0..guest).for_each(|older| new.end(older, start, Some(guest)));
        }
        Ok(new.after(self))
    }

    /// `remove` of a whole main program, at the start of the guest that it names, or else at its own.
    pub fn remove(&self, program: usize, leave: &Leave) -> Result<Manual, Refused> {
        let (mut new, at) = (self.clone(), leave.at.expect("it has a position"));
        let next = leave.next.as_ref().map(|name| self.called(name));
        new.end(program, at, next);
        new.scans.remove(&at);
        new.scans.extend(next.map(|next| (at, next)));
        let heir = next.filter(|&it| self.programs[it].table.as_ref().is_some_and(|it| it.parent.is_none()));
        if let Some(heir) = heir {
            let borrows = new.best_before(heir) != new.forebear(heir);
            new.table_mut(heir).follows = !self.table(heir).is_given && !leave.drops && !borrows;
        }
        if let Some((heir, parent)) = heir.and_then(|heir| Some((heir, new.forebear(heir)?))) {
            let (old, table) = (self.table(parent), self.table(heir));
            let until = table.first_set.unwrap_or(u64::MAX);
            let has_its_own = until <= at || (table.is_given && table.own != old.own);
            if !has_its_own && !leave.drops && (old.is_live_before(until) || new.would_lose(heir, &[], until))
            {
                return Err(Refused);
            }
            let table = new.table_mut(heir);
            if old.live_at(at) == Some(table.own) {
                table.live.entry(0).or_insert(table.own);
            }
            table.parent = table.follows.then_some(parent);
        }
        let new = new.after(self);
        let was_heir = |&scan: &usize| {
            self.programs[scan].table.as_ref().is_some_and(|it| it.follows && it.parent == Some(program))
        };
        let has_strays = new.scans.values().copied().filter(was_heir).any(|it| new.has_strays(it));
        if new.programs[program].is_cancelled() && has_strays && !leave.drops {
            Err(Refused)
        } else {
            Ok(new)
        }
    }

    fn called(&self, name: &str) -> usize {
        self.programs.iter().position(|it| it.name == name).expect("there is such a guest")
    }
}

/// The tables.
impl Manual {
    fn table(&self, program: usize) -> &Table {
        self.programs[program].table.as_ref().expect("it has a table")
    }

    fn table_mut(&mut self, program: usize) -> &mut Table {
        self.programs[program].table.as_mut().expect("it has a table")
    }

    /// A program, and all that get what is set for it at a position.
    fn family(&self, program: usize, at: u64) -> Vec<usize> {
        let (mut family, mut next) = (vec![program], 0);
        while let Some(&parent) = family.get(next) {
            let is_heir = |table: &Table| table.parent == Some(parent) && table.inherits_at(at);
            let heirs =
                (0..self.programs.len()).filter(|&it| self.programs[it].table.as_ref().is_some_and(is_heir));
            family.extend(Vec::from_iter(heirs.filter(|it| !family.contains(it))));
            next += 1;
        }
        family
    }

    /// The main program before a guest, and its mends, the latest first.
    fn scan_before(&self, guest: usize) -> Vec<usize> {
        let Program { start, mends, .. } = self.programs[guest];
        let main = mends.unwrap_or(self.scans.range(..start).next_back().map_or(0, |it| *it.1));
        let is_mend = |&it: &usize| self.programs[it].mends == Some(main) && it != guest;
        Vec::from_iter((0..self.programs.len()).rev().filter(is_mend).chain([main]))
    }

    /// The programs whose tables a stream depends on, the nearest first.
    fn tables_behind(&self, stream: Stream) -> Vec<usize> {
        match stream {
            Stream::Gained(program) | Stream::Output(program, "out") => {
                let own = self.programs[program].table.as_ref().map(|_| program);
                Vec::from_iter(own.into_iter().chain(self.tables_behind(self.programs[program].reads)))
            }
            Stream::Input | Stream::Output(..) => Vec::new(),
        }
    }

    fn used_before(&self, guest: usize) -> Vec<usize> {
        let sound = self.scan_before(guest).into_iter().filter(|&it| !self.programs[it].has_failed);
        Vec::from_iter(sound.flat_map(|it| self.tables_behind(Stream::Gained(it))))
    }

    fn best_before(&self, guest: usize) -> Option<usize> {
        let owners = self.scan_before(guest).into_iter().filter(|&it| self.programs[it].table.is_some());
        self.used_before(guest).into_iter().chain(owners).next()
    }

    /// A guest does not inherit a table that it has through the stream that it reads.
    fn forebear(&self, guest: usize) -> Option<usize> {
        self.best_before(guest).filter(|it| !self.tables_behind(self.programs[guest].reads).contains(it))
    }

    /// The forebear, or else the live tables of the side guests that a replacement ends.
    fn candidates(&self, guest: usize) -> Vec<usize> {
        let Program { start, is_replacement, .. } = self.programs[guest];
        let is_ended = |&side: &usize| {
            let it = &self.programs[side];
            let is_older = |(&at, &scan): (&u64, &usize)| {
                at < start && scan > side && self.programs[scan].is_replacement
            };
            is_replacement
                && it.start < start
                && !it.is_cancelled()
                && it.table.as_ref().is_some_and(|it| !it.live.is_empty())
                && self.scans.values().all(|&scan| scan != side)
                && !self.scans.iter().any(is_older)
        };
        self.forebear(guest).map_or_else(|| Vec::from_iter((1..guest).filter(is_ended)), |it| vec![it])
    }

    /// Returns the program whose table is thereby accounted for.
    fn inherit(&mut self, guest: usize) -> Result<Option<usize>, Refused> {
        let (candidates, start) = (self.candidates(guest), self.programs[guest].start);
        self.table_mut(guest).follows = !self.table(guest).is_given;
        let Some(&parent) = candidates.last() else { return Ok(None) };
        let (old, table) = (self.table(parent).clone(), self.table_mut(guest));
        if !table.is_given {
            (table.live, table.parent) = (old.live, Some(parent));
            return if candidates.len() > 1 { Err(Refused) } else { Ok(Some(parent)) };
        }
        if table.own == old.own && old.at(start) != old.own {
            return Err(Refused);
        }
        table.live.extend((old.live_at(start) == Some(table.own)).then_some((0, table.own)));
        Ok(Some(parent))
    }

    /// Whether a table that is in use until a guest takes over has been set live, and would be of no effect from there
    /// `until` the guest has a version of its own.
    fn would_lose(&self, guest: usize, settled: &[usize], until: u64) -> bool {
        let shared = self.tables_behind(self.programs[guest].reads);
        let mut others =
            self.used_before(guest).into_iter().filter(|it| !settled.contains(it) && !shared.contains(it));
        others.any(|it| self.table(it).is_live_before(until))
    }

    /// Whether a scan has inherited live gains that the program before it does not have.
    fn has_strays(&self, scan: usize) -> bool {
        let (table, start) = (self.table(scan), self.programs[scan].start);
        let changes = table.live.range(start..).map(|it| *it.0).chain([start]);
        changes.filter(|&at| table.inherits_at(at)).any(|at| {
            let theirs = self.forebear(scan).map(|it| self.table(it).at(at));
            table.live_at(at).is_some_and(|it| Some(it) != theirs)
        })
    }

    /// Each scan that was queued `before` an order inherits from whichever program now comes before it.
    fn after(mut self, before: &Manual) -> Manual {
        self.has_changed_a_queued_scan = false;
        let queued = self.scans.values().copied().filter(|it| before.scans.values().any(|old| old == it));
        // So does one that was told to carry on from the very table that was to come before it.
        let follows = |&scan: &usize| {
            let table = self.programs[scan].table.as_ref();
            table.is_some_and(|it| it.follows || (it.parent.is_some() && it.parent == before.forebear(scan)))
        };
        for scan in Vec::from_iter(queued.filter(follows)) {
            let Some(parent) = self.forebear(scan).filter(|&it| Some(it) != before.forebear(scan)) else {
                continue;
            };
            self.table_mut(scan).parent = Some(parent);
            for member in self.family(scan, 0) {
                let (table, start) = (self.table(member).clone(), self.programs[member].start);
                let mut live = self.table(table.parent.expect("it is an heir")).live.clone();
                live.retain(|&at, _| table.inherits_at(at));
                let Some(&first) = live.keys().next().filter(|_| table.inherits_at(start)) else { continue };
                live.extend(table.live.iter().filter(|it| *it.0 < first || !table.inherits_at(*it.0)));
                self.has_changed_a_queued_scan |= live != table.live;
                self.table_mut(member).live = live;
            }
        }
        self
    }
}

/// The streams.
impl Manual {
    fn tail(&self, program: usize, output: &str) -> Tail {
        let recipe = &self.programs[program].recipe;
        if output == "out" { recipe.tail } else { recipe.monitor.unwrap_or_default() }
    }

    /// The turn of a stream's first token, and how many positions each takes.
    pub fn turns(&self, stream: Stream) -> (u64, u64) {
        match stream {
            Stream::Input => (0, 1),
            Stream::Gained(program) => {
                let (origin, step) = self.turns(self.programs[program].reads);
                (origin + self.skipped(program) * step, step)
            }
            Stream::Output(program, "seen") => {
                (self.programs[program].start.next_multiple_of(FLAG_STRETCH), FLAG_STRETCH)
            }
            Stream::Output(program, output) => {
                let (origin, step) = self.turns(Stream::Gained(program));
                (
                    origin,
                    if let Tail::Sum(over) | Tail::Rare(over) = self.tail(program, output) {
                        step * over
                    } else {
                        step
                    },
                )
            }
        }
    }

    fn turns_before(&self, stream: Stream, position: u64) -> u64 {
        let (origin, step) = self.turns(stream);
        position.saturating_sub(origin).div_ceil(step)
    }

    /// How many tokens of the stream that a program reads come before its first.
    fn skipped(&self, program: usize) -> u64 {
        let Program { reads, start, .. } = self.programs[program];
        self.turns_before(reads, start).max(self.tokens(reads, start).len() as u64)
    }

    /// All that can be computed from the input before a position, if nothing ends.
    fn tokens(&self, stream: Stream, position: u64) -> Vec<i32> {
        let (program, output) = match stream {
            Stream::Input => return Vec::from_iter((0..position).map(sample)),
            Stream::Gained(program) => (program, None),
            Stream::Output(program, output) => (program, Some(output)),
        };
        let Program { start, reads, table, .. } = &self.programs[program];
        if position <= *start {
            return Vec::new();
        }
        let flags = Vec::from_iter((start.div_ceil(FLAG_STRETCH)..position / FLAG_STRETCH).map(sample));
        let mut x =
            Vec::from_iter(self.tokens(*reads, position).into_iter().skip(self.skipped(program) as usize));
        if let Some(table) = table.as_ref().filter(|_| output != Some("monitor")) {
            let (origin, step) = self.turns(Stream::Gained(program));
            (0..).zip(&mut x).for_each(|(index, it)| *it = it.wrapping_mul(table.at(origin + index * step)));
        }
        match output {
            None => x,
            Some("seen") => flags,
            Some(output) => apply(self.tail(program, output), &x, &flags),
        }
    }

    /// Whether a stream depends on the flags other than by way of the stream `read`.
    fn has_flags_beside(&self, stream: Stream, read: Stream) -> bool {
        match stream {
            _ if stream == read => false,
            Stream::Input => false,
            Stream::Output(program, "out") if self.tail(program, "out") == Tail::Flagged => true,
            Stream::Output(program, "out") => self.has_flags_beside(Stream::Gained(program), read),
            Stream::Gained(program) | Stream::Output(program, _) => {
                self.has_flags_beside(self.programs[program].reads, read)
            }
        }
    }

    /// Ends a program's outputs. Each gets every token whose turn is before the first of the `heir`.
    fn end(&mut self, program: usize, at: u64, heir: Option<usize>) {
        for output in self.programs[program].recipe.outputs() {
            let (stream, flags) = (Stream::Output(program, output), at.next_multiple_of(FLAG_STRETCH));
            let first_turn = heir.filter(|_| self.programs[program].start < at).map_or(0, |heir| {
                let (samples, reads) = (self.turns(Stream::Gained(heir)).0, self.programs[heir].reads);
                match output {
                    "seen" => flags,
                    _ if self.has_flags_beside(stream, reads) => samples.min(flags),
                    _ => samples,
                }
            });
            let length = self.turns_before(stream, first_turn).max(self.tokens(stream, at).len() as u64);
            self.programs[program]
                .lengths
                .entry(output)
                .and_modify(|it| *it = length.min(*it))
                .or_insert(length);
        }
        let end = &mut self.programs[program].end;
        *end = Some(end.unwrap_or(at).min(at));
    }

    /// The name and the tokens of every output, if the input ends at this position.
    pub fn outputs(&self, end: u64) -> Vec<(String, Vec<i32>)> {
        let mut outputs = Vec::new();
        for (index, program) in self.programs.iter().enumerate() {
            for output in program.recipe.outputs() {
                let mut tokens = self.tokens(Stream::Output(index, output), end);
                program.lengths.get(output).inspect(|&&length| tokens.truncate(length as usize));
                outputs.push((program.in_run(output), tokens));
            }
        }
        outputs
    }
}

fn apply(tail: Tail, x: &[i32], flags: &[i32]) -> Vec<i32> {
    let sum = |tokens: &[i32]| tokens.iter().fold(0, |sum: i32, &it| sum.wrapping_add(it));
    match tail {
        Tail::Copy => x.to_vec(),
        Tail::Filter(taps) => x.windows(taps as usize).map(sum).collect(),
        Tail::Sum(over) => x.chunks_exact(over as usize).map(sum).collect(),
        Tail::Hold(count) => x.chunks_exact(count as usize).flat_map(|it| vec![it[0]; it.len()]).collect(),
        Tail::Delay(delay) => [&vec![3; delay as usize], x].concat(),
        Tail::Rare(by) => [3].into_iter().chain(x.chunks_exact(by as usize).map(|it| it[0])).collect(),
        Tail::Total => (1..=x.len()).map(|end| sum(&x[..end])).collect(),
        Tail::Flagged => {
            let flags = flags.iter().flat_map(|&it| [it; FLAG_STRETCH as usize]);
            x.iter().zip(flags).map(|(it, flag)| it.wrapping_add(flag)).collect()
        }
    }
}
