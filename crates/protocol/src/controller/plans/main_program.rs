//! What `add`, `replace` and `remove` write into the run's [`Succession`]. Where a command leaves open which guest is to
//! be the main program, it is refused.

use retune_graph::{Endpoint, Graph, MainTerm, Mend, Position, Succession, TermKind};

use crate::model::kept_input::{KeptInput, end, is_given_up, last_turn, next_turn, unserved_from};
use crate::model::view::{GuestEntry, View};
use crate::wire::request::{Addition, RequestError};

/// What a guest joins as.
#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    Replacement,
    BestEffort,
    /// It mends the failed outputs of this name. With no name, it mends those for which input is kept at its start.
    Ordinary {
        mends: Option<String>,
    },
}

impl Role {
    pub fn of(addition: &Addition) -> Result<Role, RequestError> {
        match (addition.replaces, addition.is_best_effort, &addition.mends) {
            (true, false, None) => Ok(Role::Replacement),
            (false, true, None) => Ok(Role::BestEffort),
            (false, false, mends) => Ok(Role::Ordinary { mends: mends.clone() }),
            (true, true, _) => {
                Err("a replacement cannot be best-effort, since no other output would be left".into())
            }
            (.., Some(_)) => Err("a mend can be neither best-effort nor a replacement".into()),
        }
    }
}

/// The input that is kept for an output, or for the outputs of a guest. There is some, or else this fails.
pub fn kept_for(view: &View, graph: &Graph, name: &str) -> Result<Vec<KeptInput>, RequestError> {
    let outputs = graph.outputs_called(name);
    let kept = Vec::from_iter(KeptInput::all(view, graph).filter(|kept| outputs.contains(&kept.output)));
    if kept.is_empty() {
        let other = KeptInput::of(view, graph).map(|kept| format!("; {}", kept.describe(graph)));
        return Err(format!(
            "no input is kept for `{name}`, so there is nothing to mend{}",
            other.unwrap_or_default()
        )
        .into());
    }
    Ok(kept)
}

/// `joined` has the guest, but not yet the ends of what it replaces. Returns it with the new succession.
pub fn with_guest(
    view: &View,
    old: &Graph,
    joined: &Graph,
    guest: &GuestEntry,
    role: &Role,
) -> Result<Graph, RequestError> {
    let mut draft = Draft::new(joined, old.succession.clone());
    match role {
        Role::BestEffort => {}
        Role::Replacement => draft.replace(guest),
        Role::Ordinary { mends } => {
            let kept = Vec::from_iter(KeptInput::all(view, old));
            let mended = match mends {
                Some(name) => draft.named_for_mend(guest, kept_for(view, old, name)?)?,
                None => draft.kept_at_start(guest, &kept),
            };
            if mended.is_empty() { draft.fill_vacancy(guest, &kept) } else { draft.mend(guest, &mended) }
        }
    }
    Ok(draft.finish())
}

/// A request to end outputs, with its end settled.
pub struct Ending<'a> {
    pub outputs: &'a [usize],
    pub at: Position,
    /// What the operator gave. Behind a stage that peeks, the outputs end later.
    pub asked: Option<Position>,
    pub next: &'a [String],
    pub drop: &'a [String],
    pub discard_unread: bool,
}

/// The graph after a removal, with the new succession.
pub fn with_removal(view: &View, old: &Graph, ending: &Ending) -> Result<Graph, RequestError> {
    let ended = old.with_removal(ending.outputs, ending.at);
    let guest = old.outputs[ending.outputs[0]].life.guest;
    let is_discarded = |kept: &KeptInput| ending.outputs.contains(&kept.output) && ending.at <= kept.from;
    let kept = Vec::from_iter(KeptInput::all(view, old).filter(|kept| !is_discarded(kept)));
    let mut draft = Draft::new(&ended, old.succession.clone());
    let has_left = |from| ended.outputs.iter().filter(|it| it.life.guest == guest).all(|it| end(it) <= from);
    draft.succession.mends.retain(|mend| Some(mend.guest) != guest || !has_left(mend.from));
    for input in 0..old.inputs.len() {
        if old.outputs_of_input(input).iter().any(|it| ending.outputs.contains(it)) {
            draft.end_terms(view, input, guest, ending, &kept)?;
        }
    }
    let graph = draft.finish();
    check_named(&graph, ending)?;
    Ok(graph)
}

/// Refuses a `--next` that has had no effect, and is not so already.
pub fn check_named(graph: &Graph, ending: &Ending) -> Result<(), RequestError> {
    let removed = graph.outputs[ending.outputs[0]].life.guest;
    let from = ending.asked.map_or(ending.at, |asked| asked.min(ending.at));
    for name in ending.next {
        let guest = guest_called(graph, name)?;
        let follows = |input| graph.mains_from(input, from).iter().any(|main| main.guest == Some(guest));
        if removed == Some(guest) || !(0..graph.inputs.len()).any(follows) {
            return Err(format!(
                "`{name}` would not take over; --next applies where the main program's last output of an input is \
                 removed, and names a guest that reads that input and goes on from there"
            )
            .into());
        }
    }
    Ok(())
}

fn guest_called(graph: &Graph, name: &str) -> Result<u64, RequestError> {
    let guest = graph.outputs_called(name).first().and_then(|&output| graph.outputs[output].life.guest);
    guest.ok_or_else(|| format!("the run has no guest `{name}`; `retune status` lists them").into())
}

/// A succession that is being changed for a graph which has the amendment.
struct Draft<'a> {
    graph: &'a Graph,
    succession: Succession,
    /// By input.
    terms: Vec<Vec<MainTerm>>,
}

impl<'a> Draft<'a> {
    fn new(graph: &'a Graph, succession: Succession) -> Draft<'a> {
        let terms = (0..graph.inputs.len()).map(|input| succession.terms(input).to_vec()).collect();
        Draft { graph, succession, terms }
    }

    fn finish(mut self) -> Graph {
        self.succession.set_terms(&self.terms);
        Graph { succession: self.succession, ..self.graph.clone() }
    }

    fn outputs(&self, input: usize, guest: Option<u64>) -> Vec<usize> {
        let mut outputs = self.graph.outputs_of_input(input);
        outputs.retain(|&output| self.graph.outputs[output].life.guest == guest);
        outputs
    }

    /// The latest of some measure of a program's outputs of an input.
    fn latest(&self, input: usize, guest: Option<u64>, of: impl Fn(&Endpoint) -> Position) -> Position {
        self.outputs(input, guest).iter().map(|&it| of(&self.graph.outputs[it])).max().unwrap_or_default()
    }

    /// The main program at a position, the place of the next term, and where that begins.
    fn term_at(&self, input: usize, position: Position) -> (Option<u64>, usize, Position) {
        let terms = &self.terms[input];
        let next = terms.partition_point(|term| term.from <= position);
        let main = terms[..next].last().and_then(|term| term.guest);
        (main, next, terms.get(next).map_or(Position(u64::MAX), |term| term.from))
    }

    /// Where a program that has ended hands over. That is `start` if its outputs have only their last tokens before
    /// `start` to finish, and otherwise their end.
    fn handover(&self, input: usize, guest: Option<u64>, start: Option<Position>) -> Position {
        let ended = self.latest(input, guest, end);
        // Outputs that are removed together have one position, which an output of another input may have needed.
        let outputs = self.graph.outputs.numbers().filter(|&it| self.graph.outputs[it].life.guest == guest);
        let outputs = Vec::from_iter(outputs);
        let is_timely = |&start: &Position| {
            start < ended && outputs.iter().any(|&it| ended <= self.graph.handover(it, start, None).at)
        };
        start.filter(is_timely).unwrap_or(ended)
    }

    /// Begins a scan, in place of any term that began at the same position.
    fn begin_scan(&mut self, input: usize, guest: u64, from: Position) {
        self.terms[input].retain(|term| term.from != from);
        let (_, place, _) = self.term_at(input, from);
        self.terms[input].insert(place, MainTerm { guest: Some(guest), from, kind: TermKind::Scan });
        self.terms[input].dedup_by(|later, first| (later.guest, later.kind) == (first.guest, first.kind));
    }

    fn replace(&mut self, guest: &GuestEntry) {
        for input in 0..self.terms.len() {
            self.terms[input].retain(|term| term.from < guest.from);
            self.begin_scan(input, guest.id, guest.from);
        }
        self.succession.mends.retain(|mend| mend.from < guest.from);
        self.succession
            .earlier_faults
            .iter_mut()
            .for_each(|(_, from)| _ = from.take_if(|it| *it >= guest.from));
    }

    fn can_mend(&self, guest: &GuestEntry, kept: &KeptInput) -> bool {
        let mut inputs = self.graph.inputs_behind(self.graph.outputs[kept.output].stream);
        guest.from <= kept.from && inputs.all(|input| !self.outputs(input, Some(guest.id)).is_empty())
    }

    fn named_for_mend(
        &self,
        guest: &GuestEntry,
        named: Vec<KeptInput>,
    ) -> Result<Vec<KeptInput>, RequestError> {
        match named.iter().find(|kept| !self.can_mend(guest, kept)) {
            Some(kept) => Err(format!(
                "a mend of `{}` must read the same inputs of the run, and start no later than position {}",
                self.graph.outputs[kept.output].name, kept.from.0
            )
            .into()),
            None => Ok(named),
        }
    }

    /// The earliest kept input that a guest starts in time for, with all that is kept later in the same scan.
    fn kept_at_start(&self, guest: &GuestEntry, kept: &[KeptInput]) -> Vec<KeptInput> {
        let mut reached = Vec::from_iter(kept.iter().copied().filter(|kept| self.can_mend(guest, kept)));
        let end_of_scan = |kept: &KeptInput| {
            let inputs = self.graph.inputs_behind(self.graph.outputs[kept.output].stream);
            inputs.map(|input| self.succession.end_of_scan(input, kept.from)).min()
        };
        let first = reached.iter().min().and_then(end_of_scan);
        reached.retain(|kept| Some(kept.from) < first);
        reached
    }

    /// A mend becomes the main program only where that has no output left.
    fn mend(&mut self, guest: &GuestEntry, mended: &[KeptInput]) {
        let graph = self.graph;
        let old = Graph { succession: self.succession.clone(), ..graph.clone() };
        let from =
            mended.iter().filter_map(|kept| unserved_from(&old, kept.output)).min().expect("input is kept");
        for input in 0..self.terms.len() {
            if self.outputs(input, Some(guest.id)).is_empty() {
                continue;
            }
            let scan = from..self.succession.end_of_scan(input, from);
            self.terms[input].retain(|term| term.kind != TermKind::StandIn || term.from >= scan.end);
            let (main, place, until) = self.term_at(input, from);
            let from = self.latest(input, main, |it| next_turn(graph, it)).max(from).max(guest.from);
            if from < until {
                self.terms[input]
                    .insert(place, MainTerm { guest: Some(guest.id), from, kind: TermKind::Mend });
            }
        }
        // It also answers for whatever those had mended, since they may be forgotten first.
        let is_mended = |id| mended.iter().any(|kept| graph.outputs[kept.output].life.guest == Some(id));
        let earlier = self.succession.mends.iter().filter(|mend| is_mended(mend.guest));
        let mut outputs = Vec::from_iter(earlier.flat_map(|mend| mend.outputs.clone()));
        outputs.extend(mended.iter().map(|kept| kept.output));
        outputs.sort_unstable();
        outputs.dedup();
        self.succession.mends.push(Mend { guest: guest.id, outputs, from });
    }

    /// An ordinary guest takes over from the main program at its start, if that ends and nothing follows at once.
    fn fill_vacancy(&mut self, guest: &GuestEntry, kept: &[KeptInput]) {
        for input in 0..self.terms.len() {
            let (main, _, until) = self.term_at(input, guest.from);
            let is_vacant = self.latest(input, main, end) < until && kept.iter().all(|it| it.from >= until);
            if is_vacant && !self.outputs(input, Some(guest.id)).is_empty() {
                self.begin_scan(
                    input,
                    guest.id,
                    self.handover(input, main, Some(guest.from)).max(guest.from),
                );
            }
        }
    }

    /// Gives to other guests what is left of the terms of a program whose outputs have been removed.
    fn end_terms(
        &mut self,
        view: &View,
        input: usize,
        guest: Option<u64>,
        ending: &Ending,
        kept: &[KeptInput],
    ) -> Result<(), RequestError> {
        let (ended, cut) = (self.latest(input, guest, end), self.handover(input, guest, ending.asked));
        // If a fault is what ends the program, the rest of its term is for the mend.
        let outputs = self.outputs(input, guest);
        if kept.iter().any(|it| outputs.contains(&it.output) && end(&self.graph.outputs[it.output]) == ended)
        {
            return Ok(());
        }
        let starts = self.terms[input].iter().filter(|term| guest.is_some() && term.guest == guest);
        let submitted =
            guest.is_none().then_some(MainTerm { guest, from: Position(0), kind: TermKind::Scan });
        for term in Vec::from_iter(submitted.into_iter().chain(starts.copied())) {
            let place = self.terms[input].iter().position(|it| guest.is_some() && *it == term);
            let until =
                self.terms[input].get(place.map_or(0, |it| it + 1)).map_or(Position(u64::MAX), |it| it.from);
            if cut >= until {
                continue;
            }
            let rest = cut.max(term.from)..until;
            let is_empty = cut <= term.from;
            if let Some(place) = place.filter(|_| is_empty) {
                self.terms[input].remove(place);
            }
            // What a mend leaves before it has begun is kept again for the program that it was to mend.
            let (last, ..) = self.term_at(input, term.from);
            let is_resumed =
                is_empty && (term.kind == TermKind::Mend || self.latest(input, last, end) >= until);
            if is_resumed || kept.iter().any(|it| rest.contains(&it.from)) {
                continue;
            }
            if let Some((next, start)) = self.successor(view, input, guest, &rest, ending)? {
                self.begin_scan(input, next, start.max(rest.start));
            }
        }
        Ok(())
    }

    /// The guest that gets the `rest` of a term, and where it starts.
    fn successor(
        &self,
        view: &View,
        input: usize,
        removed: Option<u64>,
        rest: &std::ops::Range<Position>,
        ending: &Ending,
    ) -> Result<Option<(u64, Position)>, RequestError> {
        let graph = self.graph;
        let is_held =
            |guest| view.holding_subscriptions().any(|it| graph.outputs[it.output].life.guest == guest);
        // A guest that has just failed may have been meant as the next scan. Its input is then kept.
        let goes_on = |&output: &usize| {
            let it = &graph.outputs[output];
            let from = rest.start.max(it.life.from);
            let has_failed = view.amendments.end_of(output).is_some() && !is_given_up(view, output, from);
            let has_more = end(it) > from && last_turn(graph, it) >= from;
            it.life.guest != removed && (has_more || (has_failed && is_held(it.life.guest)))
        };
        let outputs = graph.outputs_of_input(input).into_iter().filter(goes_on).map(|it| &graph.outputs[it]);
        let mut guests = Vec::from_iter(outputs.filter(|it| it.life.guest.is_some()));
        guests.dedup_by_key(|it| it.life.guest);
        let term_of =
            |it: &Endpoint| it.life.guest.filter(|_| it.life.from < rest.end).map(|id| (id, it.life.from));
        for name in ending.next {
            let named = Some(guest_called(graph, name)?);
            if let Some(guest) = guests.iter().find(|it| it.life.guest == named) {
                let is_queued = self.term_at(input, rest.end).0 == named;
                return Ok(term_of(guest).filter(|_| !is_queued || guest.life.from <= rest.start));
            }
        }
        guests.retain(|it| it.life.from < rest.end);
        let ordinary = Vec::from_iter(guests.iter().copied().filter(|it| is_held(it.life.guest)));
        let starting = Vec::from_iter(ordinary.iter().filter(|it| it.life.from == rest.start));
        let may_stay_vacant = guests.is_empty() || ending.discard_unread || rest.end < Position(u64::MAX);
        match (&starting[..], &ordinary[..]) {
            (&[&only], _) | (_, &[only]) => Ok(term_of(only)),
            (_, []) if may_stay_vacant => Ok(None),
            _ => {
                let listed = if ordinary.is_empty() { guests } else { ordinary };
                let names = listed.iter().filter_map(|it| it.name.split('.').next().map(String::from));
                Err(RequestError::NoNextProgram(names.collect::<Vec<_>>().join(", ")))
            }
        }
    }
}
