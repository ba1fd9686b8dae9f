//! Drawn sequences of orders, given both to a cluster and to [the model of the manual](super::manual).
//!
//! `ORDER_SEEDS=0..10000` runs others than the usual. With one seed and `--no-capture`, it shows each order.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::commands::{Join, Leave};
use super::manual::{Manual, Refused, Stream};
use super::recipe::{FRAME, Recipe, Tail};
use super::site::Site;

/// How often each case has come up.
type Cases = BTreeMap<&'static str, u64>;

struct Sequence {
    site: Site,
    manual: Manual,
    chance: ChaCha8Rng,
    has_flags: bool,
    /// Each `set` has gains that no table has had.
    last_gains: i32,
    cases: Cases,
    is_shown: bool,
}

impl Sequence {
    fn run(seed: u64, is_shown: bool) -> Cases {
        let mut chance = ChaCha8Rng::seed_from_u64(seed);
        let has_flags = chance.random_bool(0.3);
        let tail = if has_flags { Tail::Flagged } else { draw_tail(&mut chance) };
        let recipe = Recipe { gains: Some(1), ..Recipe::of(tail) };
        let (site, manual) = (Site::new(&recipe, chance.random_range(2..=3), seed), Manual::new(&recipe));
        let mut it =
            Sequence { site, manual, chance, has_flags, last_gains: 10, cases: Cases::new(), is_shown };
        it.show(format_args!("submit {recipe:?}"));
        for _ in 0..it.chance.random_range(6..24) {
            it.step();
        }
        let last =
            it.manual.programs.iter().map(|it| it.start).chain([it.site.rig.view().marks.horizon.0]).max();
        let end = last.unwrap_or(0).max(it.site.fed).next_multiple_of(FRAME) + 12 * FRAME;
        while it.site.fed < end {
            it.feed(end);
        }
        it.site.finish(end);
        for (output, tokens) in it.manual.outputs(end) {
            assert_eq!(it.site.tokens(&output), tokens, "`{output}` is not what the manual says");
        }
        it.cases
    }

    fn show(&self, what: std::fmt::Arguments) {
        if self.is_shown {
            println!("{:.1?}, horizon {}: {what}", self.site.rig.now, self.site.rig.view().marks.horizon.0);
        }
    }

    fn count(&mut self, case: &'static str, has_happened: bool) {
        *self.cases.entry(case).or_default() += u64::from(has_happened);
    }

    fn odds(&mut self, probability: f64) -> bool {
        self.chance.random_bool(probability)
    }

    fn pick<T: Copy>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        Vec::from_iter(choices).choose(&mut self.chance).copied()
    }

    fn step(&mut self) {
        if self.odds(0.15) {
            self.site.election = Some(Duration::from_millis(self.chance.random_range(0..300)));
            self.count("changes of leader", true);
        }
        match self.chance.random_range(0..20) {
            0..6 => self.set(),
            6..11 => self.replace(),
            11..14 => self.hand_over(),
            14 => _ = self.add(),
            15 => self.remove_queued_scan(),
            _ => {
                let until = self.site.fed + self.chance.random_range(1..5 * FRAME);
                self.feed(until)
            }
        }
    }

    /// The programs that have not ended, or whose gains another may still borrow.
    fn current(&self) -> Vec<usize> {
        let programs = self.manual.programs.iter().enumerate();
        let current =
            programs.filter(|(_, it)| !it.is_cancelled() && it.end.is_none_or(|end| end > self.site.fed));
        let borrowed = |(index, it): (usize, &super::manual::Program)| match it.reads {
            Stream::Gained(other) | Stream::Output(other, _) => vec![index, other],
            Stream::Input => vec![index],
        };
        Vec::from_iter(current.flat_map(borrowed))
    }

    fn with_tables(&self) -> Vec<usize> {
        let has_table =
            |&it: &usize| self.manual.programs[it].table.is_some() && !self.manual.programs[it].has_failed;
        Vec::from_iter(self.current().into_iter().filter(has_table))
    }

    fn set(&mut self) {
        let Some(program) = self.pick(self.with_tables()) else { return };
        self.set_table_of(program);
    }

    fn set_table_of(&mut self, program: usize) {
        self.last_gains += 1;
        let (name, gains) = (self.manual.programs[program].in_run("gains"), self.last_gains);
        let horizon = self.site.rig.view().marks.horizon.0;
        let at = self.odds(0.6).then(|| horizon + self.chance.random_range(0..8 * FRAME));
        let outcome = self.site.set(&name, gains, at);
        self.show(format_args!("set {name}={gains} at {at:?}: {outcome:?}"));
        let has_ended = self.manual.programs[program].end.is_some();
        match outcome {
            Ok(from) => self.manual.set(program, gains, from),
            Err(why) => assert!(why.contains("too late") || (has_ended && why.contains("no stage")), "{why}"),
        }
    }

    /// A guest that starts here, with any of the options for its table.
    fn draw_guest(&mut self, start: u64, takes_over: bool) -> Join {
        let main = self.manual.scans.range(..start).next_back().map_or(0, |it| *it.1);
        let old = self.manual.programs[main].table.as_ref().map_or([1, 1], |it| [it.own, it.at(start)]);
        let recipe = Recipe {
            gains: self.pick([None, Some(1), Some(1), Some(1), Some(2), Some(old[1])]).flatten(),
            tail: if self.has_flags && self.odds(0.4) { Tail::Flagged } else { draw_tail(&mut self.chance) },
            monitor: self.odds(0.3).then(|| draw_tail(&mut self.chance)),
            fails_at: None,
            has_flags: self.has_flags,
        };
        let mut join = Join::guest(&format!("g{}", self.manual.programs.len()), &recipe, start);
        match self.chance.random_range(0..10) {
            0 | 1 if recipe.gains.is_some() => join.given = self.pick([5, old[0], old[1]]),
            2 if takes_over => join.drops = true,
            3 if recipe.gains.is_some() => {
                let guest = self.pick(self.with_tables().into_iter().filter(|&it| it > 0));
                // The manual does not say what a table has before its program's start.
                let guest = guest.filter(|&it| self.manual.programs[it].start <= start);
                join.carries = guest.map(|it| self.manual.programs[it].in_run("gains"));
            }
            _ => {}
        }
        join
    }

    fn draw_start(&mut self) -> u64 {
        self.site.fed + self.chance.random_range(1..12 * FRAME)
    }

    /// Gives an order that the manual has judged. Returns whether it was carried out.
    fn judge(&mut self, wanted: Result<Manual, Refused>, outcome: Result<u64, String>) -> bool {
        self.show(format_args!("    {outcome:?}"));
        self.count("refusals for a live table", wanted.is_err());
        match (wanted, outcome) {
            (Ok(manual), Ok(_)) => {
                self.count("queued scans that inherit anew", manual.has_changed_a_queued_scan);
                self.manual = manual;
                return true;
            }
            (Err(Refused), Ok(_)) => panic!("a table that was set live is lost"),
            (_, Err(why)) if why.contains("too late") || why.contains("the nodes no longer have") => {
                self.count("orders that came too late", true)
            }
            (Ok(manual), Err(why)) => {
                assert!(manual.has_changed_a_queued_scan && why.contains("is final up to"), "{why}")
            }
            (Err(Refused), Err(why)) => assert!(why.contains("--drop"), "{why}"),
        }
        false
    }

    fn join(&mut self, join: Join, start: u64, reads: Stream) -> bool {
        self.show(format_args!("{join:?}"));
        let (wanted, outcome) = (self.manual.join(&join, start, reads), self.site.join(join));
        assert!(outcome.as_ref().ok().is_none_or(|&it| it == start), "it starts at {outcome:?}");
        self.judge(wanted, outcome)
    }

    fn remove(&mut self, program: usize, leave: Leave) -> bool {
        let wanted = self.manual.remove(program, &leave);
        // How much of a queued scan `--drop` leaves as it was depends on the horizon, which the model does not know.
        if leave.drops && wanted.as_ref().is_ok_and(|it| it.has_changed_a_queued_scan) {
            return false;
        }
        self.show(format_args!("{leave:?}"));
        let outcome = self.site.remove(leave);
        self.judge(wanted, outcome)
    }

    fn replace(&mut self) {
        let queued = Vec::from_iter(self.manual.scans.range(self.site.fed + 1..).map(|it| *it.0));
        let same = self.pick(queued.clone()).filter(|_| self.odds(0.3));
        let last = queued.last().filter(|_| self.odds(0.6)).map_or(0, |last| last - self.site.fed);
        let start = same.unwrap_or_else(|| self.draw_start() + last);
        let mut join = Join { replaces: true, ..self.draw_guest(start, true) };
        if self.odds(0.25) {
            (join.recipe.tail, join.recipe.fails_at) =
                (Tail::Copy, Some(self.chance.random_range(0..3 * FRAME)));
        }
        let is_done = self.join(join, start, Stream::Input);
        self.count("cancelled scans", is_done && queued.last() >= Some(&start));
        self.count("queued scans", is_done && queued.first().is_some_and(|&first| first < start));
    }

    /// Adds a guest beside a sound main program. Returns both.
    fn add(&mut self) -> Option<(usize, usize)> {
        let start = self.draw_start();
        let main = self.manual.scans.range(..start).next_back().map_or(0, |it| *it.1);
        let (programs, next) =
            (&self.manual.programs, self.manual.scans.range(start..).next().map(|it| *it.0));
        if programs[main].recipe.fails_at.is_some()
            || programs[main].end != next
            || programs.iter().any(|it| it.start == start)
        {
            return None;
        }
        let lasts = |&it: &usize| {
            programs[it].end.is_none() && programs[it].start < start && programs[it].recipe.fails_at.is_none()
        };
        let streams =
            (0..programs.len()).filter(lasts).flat_map(|it| [Stream::Gained(it), Stream::Output(it, "out")]);
        let streams = Vec::from_iter(streams.filter(|&it| self.manual.turns(it).1 <= 8));
        let reads = self.pick(streams).filter(|_| self.odds(0.6)).unwrap_or_default();
        let mut join = self.draw_guest(start, false);
        join.reads = match reads {
            Stream::Input => None,
            Stream::Gained(it) => Some(self.manual.programs[it].in_run("y")),
            Stream::Output(it, output) => Some(self.manual.programs[it].in_run(output)),
        };
        if join.reads.is_some() && join.recipe.tail == Tail::Flagged {
            join.recipe.tail = Tail::Copy;
        }
        self.join(join, start, reads).then(|| (main, self.manual.programs.len() - 1))
    }

    fn hand_over(&mut self) {
        let Some((main, guest)) = self.add() else { return };
        if self.manual.programs[guest].table.is_some() && self.odds(0.3) {
            self.set_table_of(guest);
        }
        let (old, new) = (&self.manual.programs[main], &self.manual.programs[guest]);
        let name = if main == 0 { "out" } else { &old.name };
        let (leave, borrows) = (
            Leave { next: Some(new.name.clone()), ..Leave::at(name, new.start) },
            new.reads != Stream::Input,
        );
        let is_done = self.remove(main, leave.clone())
            || (self.odds(0.5) && self.remove(main, Leave { drops: true, ..leave }));
        self.count("handovers", is_done);
        self.count("handovers to a guest that borrows a stream", is_done && borrows);
        self.count("handovers with inputs of two rates", is_done && self.has_flags);
    }

    /// Leaves a pause where a scan was to be.
    fn remove_queued_scan(&mut self) {
        let queued =
            Vec::from_iter(self.manual.scans.range(self.site.fed + 1..).map(|(&at, &scan)| (at, scan)));
        let Some((at, scan)) = self.pick(queued.iter().copied().rev().skip(1)) else { return };
        let is_queued = |index: usize| queued.iter().any(|it| it.0 >= at && it.1 == index);
        let mut others = self.manual.programs.iter().enumerate().filter(|it| !is_queued(it.0));
        // Any other guest would take over.
        if self.manual.programs[scan].is_replacement
            && others.all(|(_, it)| it.is_cancelled() || it.end.is_some_and(|end| end <= at))
        {
            let is_done = self.remove(scan, Leave::at(&self.manual.programs[scan].name, at));
            self.count("queued scans that were removed", is_done);
        }
    }

    /// Mends each scan that fails meanwhile.
    fn feed(&mut self, until: u64) {
        let sound = self.manual.programs.iter().enumerate().filter(|(_, it)| !it.has_failed);
        let faults = sound.filter_map(|(index, it)| {
            Some((it.start + it.recipe.fails_at?, index)).filter(|&(at, _)| at < it.end.unwrap_or(u64::MAX))
        });
        let faults = BTreeMap::from_iter(faults);
        let mut until = faults.range(..until).next().map_or(until, |(at, _)| at + 1);
        // A fault shows only once its task has all its input.
        loop {
            self.show(format_args!("feed until {until}"));
            self.site.feed(until);
            let outputs =
                Vec::from_iter(faults.range(..until).map(|(_, &it)| self.manual.programs[it].in_run("out")));
            if outputs.iter().all(|output| self.site.fails_soon(output)) {
                break;
            }
            until = (until + 1).next_multiple_of(FRAME);
        }
        faults.range(..until).for_each(|(_, &failed)| self.manual.fail(failed));
        for (&at, &failed) in faults.range(..until) {
            let mends = Some(self.manual.programs[failed].name.clone());
            let join = Join { at: None, mends, carries: None, ..self.draw_guest(at + 1, true) };
            let plain = Join { given: None, ..join.clone() };
            assert!(
                self.join(join, at, Stream::Input) || self.join(plain, at, Stream::Input),
                "no mend is taken"
            );
            self.count("mends", true);
            self.count("mends beside a monitor", self.manual.programs[failed].recipe.monitor.is_some());
        }
    }
}

fn draw_tail(chance: &mut ChaCha8Rng) -> Tail {
    let size = *[2, 3, 8, 40].choose(chance).expect("there are some");
    let tails = [
        Tail::Copy,
        Tail::Filter(size),
        Tail::Sum(size),
        Tail::Hold(size),
        Tail::Delay(size),
        Tail::Rare(size),
        Tail::Total,
    ];
    *tails.choose(chance).expect("there are some")
}

#[test]
fn the_cluster_follows_the_manual_through_drawn_orders() {
    let seeds = std::env::var("ORDER_SEEDS").unwrap_or("0..160".into());
    let (first, end) = seeds.split_once("..").expect("ORDER_SEEDS is a range, such as 0..100");
    let seeds = first.parse::<u64>().expect("it is a number")..end.parse().expect("it is a number");
    let is_shown = seeds.end == seeds.start + 1;
    let outcomes: Vec<_> = seeds
        .into_par_iter()
        .map(|it| {
            catch_unwind(|| Sequence::run(it, is_shown))
                .or(Err(it))
                .inspect_err(|seed| println!("seed {seed} has failed"))
        })
        .collect();
    let mut cases = Cases::new();
    outcomes.iter().flatten().flatten().for_each(|(case, count)| *cases.entry(case).or_default() += count);
    println!("{} sequences: {cases:#?}", outcomes.len());
    let failed = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
    assert!(failed.is_empty(), "these seeds break the manual's rules: {failed:?}");
    cases.remove("orders that came too late");
    assert!(is_shown || cases.values().all(|&count| count > 0), "a case never came up");
}
