//! From choices to a plan, and the search for the best choices.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use retune_graph::Graph;

use super::place::place;
use crate::cost::Shortage;
use crate::{
    Choices, Compiled, Layout, Machines, Plan, PlanError, Prediction, Sequential, Style, USUAL_TEAM, predict,
};

/// The model is not good to better than this, so a layout's plainer setting yields only to one that is this much faster.
const WORTHWHILE: f64 = 1.03;

/// Layouts whose rates are closer than this factor are equal but for rounding, and the plainer is taken.
const TIE: f64 = 1.001;

/// A span longer than a frame adds delay, so it is taken only while a unit takes less than this, to
/// compute and to arrive.
const LONGEST_UNIT_SECONDS: f64 = 0.1;

/// A plan with more pieces than this spends its time on messages, so it is made only if it is asked for by name.
const MAX_PIECES: usize = 128;

/// How often a search that nothing fits is repeated with more memory, to find a size to name.
const MAX_LARGER_SEARCHES: usize = 8;

/// A plan, and how it should run.
#[derive(Clone, Debug)]
pub struct Proposal {
    pub compiled: Compiled,
    pub prediction: Prediction,
}

impl Proposal {
    /// Places `choices` on the machines. Fails if they are unsound, or if a node has too little memory.
    pub fn new(graph: &Arc<Graph>, choices: &Choices, machines: &Machines) -> Result<Proposal, PlanError> {
        Proposal::of(place(graph, choices, machines)?, machines)
    }

    /// Takes a plan as it is. Fails if a node has too little memory.
    pub fn of(compiled: Compiled, machines: &Machines) -> Result<Proposal, PlanError> {
        let proposal = Proposal::whatever_the_memory(compiled, machines);
        proposal.prediction.check_memory(machines).map(|()| proposal)
    }

    fn whatever_the_memory(compiled: Compiled, machines: &Machines) -> Proposal {
        Proposal { prediction: predict(&compiled, machines), compiled }
    }

    pub fn plan(&self) -> &Plan {
        &self.compiled.plan
    }

    /// Whether every node that the plan names is among the machines.
    pub fn runs_on(&self, machines: &Machines) -> bool {
        let known: HashSet<_> = machines.nodes.iter().map(|node| node.id).collect();
        let teams = self.plan().pieces.iter().flat_map(|piece| piece.crew.teams());
        teams.flat_map(|team| &team.shards).flat_map(|shard| &shard.nodes).all(|node| known.contains(node))
    }

    fn is_prompt(&self, machines: &Machines) -> bool {
        self.plan().pieces.iter().zip(&self.prediction.piece_seconds).all(|(piece, seconds)| {
            let shards = piece.crew.teams().first().map_or(1, |team| team.shards.len());
            piece.span <= self.compiled.graph.frame
                || piece.span as f64 * (seconds / shards as f64).max(1.0 / machines.pace)
                    <= LONGEST_UNIT_SECONDS
        })
    }
}

pub fn compile(graph: &Arc<Graph>, choices: &Choices, machines: &Machines) -> Result<Plan, PlanError> {
    Ok(Arc::unwrap_or_clone(Proposal::new(graph, choices, machines)?.compiled.plan))
}

/// Every style that can be the best somewhere, the plainest first, without those that repeat another's choices.
pub fn sensible_choices(graph: &Arc<Graph>, machines: &Machines) -> Vec<(Style, Choices)> {
    let mut styles = Layout::ALL.map(Style::from).to_vec();
    for vary in VARIATIONS {
        styles.extend(styles.clone().into_iter().flat_map(vary));
    }
    let mut seen = HashSet::new();
    let choices = styles.into_iter().map(|style| (style, style.choices(graph, machines)));
    choices.filter(|(_, choices)| seen.insert(choices.clone())).collect()
}

/// The fastest plan that the model can find.
pub fn best(graph: &Arc<Graph>, machines: &Machines) -> Result<(Style, Proposal), PlanError> {
    best_where(graph, machines, &Layout::ALL, |_| true)
}

/// See [`Search::best_where`].
pub fn best_where(
    graph: &Arc<Graph>,
    machines: &Machines,
    layouts: &[Layout],
    acceptable: impl Fn(&Proposal) -> bool,
) -> Result<(Style, Proposal), PlanError> {
    Search::new(graph.clone(), machines.clone()).best_where(layouts, acceptable)
}

/// The search for a plan on some machines. It remembers every plan that it has made, so asking again costs next to
/// nothing.
pub struct Search {
    graph: Arc<Graph>,
    machines: Machines,
    choices: RefCell<HashMap<Style, Arc<Choices>>>,
    proposals: RefCell<HashMap<Arc<Choices>, Placed>>,
}

type Placed = Result<Arc<Proposal>, PlanError>;

/// Why the plans of a search would not do.
#[derive(Default)]
struct Refusals {
    /// Of those that were too large, the one that asks for the least memory.
    mildest: Option<Shortage>,
    /// Whether any did fit.
    has_fitted: bool,
    unsound: Option<PlanError>,
}

impl Search {
    pub fn new(graph: Arc<Graph>, machines: Machines) -> Search {
        Search { graph, machines, choices: RefCell::default(), proposals: RefCell::default() }
    }

    /// The fastest plan in one of `layouts` that `acceptable` agrees to. Each layout is searched by itself, because one
    /// that starts behind may gain most from its settings.
    pub fn best_where(
        &self,
        layouts: &[Layout],
        acceptable: impl Fn(&Proposal) -> bool,
    ) -> Result<(Style, Proposal), PlanError> {
        let mut refusals = Refusals::default();
        let best = self.best_of(layouts, acceptable, &mut refusals);
        best.map(|(style, proposal)| (style, Proposal::clone(&proposal))).ok_or_else(|| match refusals {
            Refusals { mildest: Some(shortage), has_fitted: true, .. } => shortage.into(),
            Refusals { mildest: Some(shortage), .. } => {
                shortage.needing(self.enough(layouts, shortage.needs)).into()
            }
            Refusals { unsound: Some(error), .. } => error,
            _ => PlanError("there is no other plan for these nodes".into()),
        })
    }

    /// An allowance from `bytes` on with which the search finds a plan. Choices depend on the nodes' memory, so the
    /// plan that would fit in `bytes` may not be tried there.
    fn enough(&self, layouts: &[Layout], mut bytes: u64) -> u64 {
        for _ in 0..MAX_LARGER_SEARCHES {
            let (mut machines, mut refusals) = (self.machines.clone(), Refusals::default());
            machines.nodes.iter_mut().for_each(|node| node.memory_bytes = node.memory_bytes.max(bytes));
            let best = Search::new(self.graph.clone(), machines).best_of(layouts, |_| true, &mut refusals);
            match refusals.mildest.filter(|_| best.is_none()) {
                Some(shortage) => bytes = shortage.needs,
                None => break,
            }
        }
        bytes
    }

    fn best_of(
        &self,
        layouts: &[Layout],
        acceptable: impl Fn(&Proposal) -> bool,
        refusals: &mut Refusals,
    ) -> Option<(Style, Arc<Proposal>)> {
        let is_hopeless = |layout| {
            layout == Layout::Unfused && layouts.len() > 1 && self.graph.stages.kept().len() > MAX_PIECES
        };
        let hopeful = layouts.iter().filter(|&&layout| !is_hopeless(layout));
        let found = hopeful.filter_map(|&layout| self.best_in(layout, &acceptable, refusals));
        found.reduce(|old, new| if new.1.prediction.rate > old.1.prediction.rate * TIE { new } else { old })
    }

    /// Coordinate descent: takes the best of each of a layout's settings in turn.
    fn best_in(
        &self,
        layout: Layout,
        acceptable: impl Fn(&Proposal) -> bool,
        refusals: &mut Refusals,
    ) -> Option<(Style, Arc<Proposal>)> {
        let mut seen = HashSet::new();
        let mut best: Option<(Style, Arc<Proposal>)> = None;
        let mut styles = vec![Style::from(layout)];
        let unchanged: Variation = |style| vec![style];
        for vary in [unchanged].into_iter().chain(VARIATIONS) {
            // Until some plan will do, every combination so far stays in the running.
            let from = best.as_ref().map_or(styles.clone(), |(style, _)| vec![*style]);
            for style in from.into_iter().flat_map(vary) {
                let choices = self.choices(style);
                let has_too_many = |(_, best): &(_, Arc<Proposal>)| {
                    choices.pieces.len() > MAX_PIECES.max(best.plan().pieces.len())
                };
                if !seen.insert(choices.clone()) || best.as_ref().is_some_and(has_too_many) {
                    continue;
                }
                styles.push(style);
                let placed = self.placed(choices).map_err(|error| _ = refusals.unsound.get_or_insert(error));
                let Some(proposal) = placed.ok().filter(|it| it.is_prompt(&self.machines)) else { continue };
                let prediction = &proposal.prediction;
                if let Some(shortage) = prediction.shortage(&self.machines) {
                    refusals.mildest =
                        refusals.mildest.filter(|it| it.needs <= shortage.needs).or(Some(shortage));
                    continue;
                }
                refusals.has_fitted = true;
                let faster =
                    best.as_ref().is_none_or(|(_, best)| prediction.rate > best.prediction.rate * WORTHWHILE);
                if faster && acceptable(&proposal) {
                    best = Some((style, proposal));
                }
            }
        }
        best
    }

    fn choices(&self, mut style: Style) -> Arc<Choices> {
        if style.team >= self.machines.nodes.len() {
            style.team = style.team.max(USUAL_TEAM);
        }
        if let Some(known) = self.choices.borrow().get(&style) {
            return known.clone();
        }
        // Unless loops are cut, the span changes nothing else, and the graph need not be fused again for each.
        let longest = Style { doublings: i8::MAX, ..style };
        let choices = Arc::new(match style.sequential == Sequential::Apart || style == longest {
            true => style.choices(&self.graph, &self.machines),
            false => self.choices(longest).with_span(style.span(&self.graph)),
        });
        self.choices.borrow_mut().insert(style, choices.clone());
        choices
    }

    fn placed(&self, choices: Arc<Choices>) -> Placed {
        let make = |choices: &Arc<Choices>| {
            let plan = place(&self.graph, choices, &self.machines)?;
            Ok(Arc::new(Proposal::whatever_the_memory(plan, &self.machines)))
        };
        self.proposals.borrow_mut().entry(choices).or_insert_with_key(make).clone()
    }
}

/// The styles that differ from a given one in one setting.
type Variation = fn(Style) -> Vec<Style>;

const VARIATIONS: [Variation; 3] = [
    |style| match style.layout {
        Layout::Unfused => Vec::new(),
        _ => [Sequential::Apart, Sequential::Surrounded]
            .map(|sequential| Style { sequential, ..style })
            .to_vec(),
    },
    |style| [USUAL_TEAM / 2, USUAL_TEAM / 4].map(|team| Style { team, ..style }).to_vec(),
    |style| [1, 2, -2].map(|doublings| Style { doublings, ..style }).to_vec(),
];
