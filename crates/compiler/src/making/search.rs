//! From choices to a plan, and the search for the best choices.

use std::collections::HashSet;
use std::sync::Arc;

use retune_graph::Graph;

use super::place::place;
use crate::cost::Ledger;
use crate::{
    Choices, Compiled, Layout, Machines, Plan, PlanError, Prediction, Sequential, Shares, Style, USUAL_TEAM,
};

/// The model is not good to better than this, so a plainer plan yields only to one that is this much faster.
const WORTHWHILE: f64 = 1.03;

/// A span longer than a frame adds delay, so it is taken only while a unit takes less than this, to
/// compute and to arrive.
const LONGEST_UNIT_SECONDS: f64 = 0.1;

/// A plan, with the shares of input that go with it and how it should run.
#[derive(Debug)]
pub struct Proposal {
    pub compiled: Compiled,
    pub shares: Shares,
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
        let ledger = Ledger::new(&compiled, machines);
        let shares = ledger.shares(machines);
        let prediction = ledger.predict(&compiled, &shares, machines);
        Proposal { compiled, shares, prediction }
    }

    pub fn plan(&self) -> &Plan {
        &self.compiled.plan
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
    Ok(Proposal::new(graph, choices, machines)?.compiled.plan)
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

/// The fastest plan in one of `layouts` that `acceptable` agrees to. It finds the best layout, and then the
/// best of each of its settings in turn.
pub fn best_where(
    graph: &Arc<Graph>,
    machines: &Machines,
    layouts: &[Layout],
    acceptable: impl Fn(&Proposal) -> bool,
) -> Result<(Style, Proposal), PlanError> {
    let mut seen = HashSet::new();
    let mut best: Option<(Style, Proposal)> = None;
    // Each with the most memory that it asks of a node, so that the mildest can be reported.
    let mut refusals = Vec::new();
    let mut styles: Vec<Style> = layouts.iter().map(|&layout| layout.into()).collect();
    let unchanged: Variation = |style| vec![style];
    for vary in [unchanged].into_iter().chain(VARIATIONS) {
        // Until some plan will do, every combination so far stays in the running.
        let from = best.as_ref().map_or(styles.clone(), |(style, _)| vec![*style]);
        for style in from.into_iter().flat_map(vary) {
            let choices = style.choices(graph, machines);
            if !seen.insert(choices.clone()) {
                continue;
            }
            styles.push(style);
            let placed =
                place(graph, &choices, machines).map_err(|refusal| refusals.push((Some(u64::MAX), refusal)));
            let Ok(proposal) = placed.map(|plan| Proposal::whatever_the_memory(plan, machines)) else {
                continue;
            };
            let prediction = &proposal.prediction;
            let faster =
                best.as_ref().is_none_or(|(_, best)| prediction.rate > best.prediction.rate * WORTHWHILE);
            if let Err(refusal) = prediction.check_memory(machines) {
                refusals.push((prediction.nodes.iter().map(|node| node.memory_bytes).max(), refusal));
            } else if faster && proposal.is_prompt(machines) && acceptable(&proposal) {
                best = Some((style, proposal));
            }
        }
    }
    best.ok_or_else(|| match refusals.into_iter().min_by_key(|(memory, _)| *memory) {
        Some((_, refusal)) => refusal,
        None => PlanError("there is no other plan for these nodes".into()),
    })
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
