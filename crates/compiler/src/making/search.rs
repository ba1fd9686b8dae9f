//! From choices to a plan, and the search for the best choices.

use std::collections::HashSet;
use std::sync::Arc;

use retune_graph::Graph;

use super::place::place;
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

/// A plan, and how it should run.
#[derive(Debug)]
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

/// The fastest plan in one of `layouts` that `acceptable` agrees to. Each layout is searched by itself, because one
/// that starts behind may gain most from its settings.
pub fn best_where(
    graph: &Arc<Graph>,
    machines: &Machines,
    layouts: &[Layout],
    acceptable: impl Fn(&Proposal) -> bool,
) -> Result<(Style, Proposal), PlanError> {
    let mut refusals = Vec::new();
    let found =
        layouts.iter().filter_map(|&layout| best_in(graph, machines, layout, &acceptable, &mut refusals));
    let best =
        found.reduce(|old, new| if new.1.prediction.rate > old.1.prediction.rate * TIE { new } else { old });
    best.ok_or_else(|| match refusals.into_iter().min_by_key(|(memory, _)| *memory) {
        Some((_, refusal)) => refusal,
        None => PlanError("there is no other plan for these nodes".into()),
    })
}

/// Coordinate descent: takes the best of each of a layout's settings in turn. Each refusal comes with the most memory
/// that its plan asks of a node, so that the mildest can be reported.
fn best_in(
    graph: &Arc<Graph>,
    machines: &Machines,
    layout: Layout,
    acceptable: impl Fn(&Proposal) -> bool,
    refusals: &mut Vec<(Option<u64>, PlanError)>,
) -> Option<(Style, Proposal)> {
    let mut seen = HashSet::new();
    let mut best: Option<(Style, Proposal)> = None;
    let mut styles = vec![Style::from(layout)];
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
    best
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
