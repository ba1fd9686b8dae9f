//! Placement: gives each node as much of each piece as its scarcest resource leaves room for.

use std::sync::Arc;

use retune_graph::{Graph, Slice};

use super::fuse::is_sequential;
use super::slices::Slicer;
use crate::cost::{Ledger, Load};
use crate::{
    Choices, Circuit, Compiled, Crew, Machine, Machines, Piece, PieceChoice, Plan, PlanError, Shard, Split,
    Team, independent_axes, seat,
};

/// The share of the team that gets most.
const LARGEST_SHARE: f64 = 10_000.0;

/// How many different nodes stand by for a node that runs whole units.
const STANDBYS: usize = 3;

/// In a circuit, a standby sits at most this many nodes on.
const STANDBY_REACH: usize = 8;

/// A node gets no state if it can do less than this part of what a good member of the team can. It would add little,
/// and every unit would wait for it.
const MIN_ABILITY: f64 = 0.25;
/// Nor does one whose cores are under this part of that member's speed. Such a node seems quicker than it is while it
/// has little to do, and fixed costs take much of what it has.
const MIN_SPEED: f64 = 0.5;

/// Who does how much of one piece. Nodes are places in [`Machines::nodes`].
#[derive(Clone, Default)]
struct Staffing {
    /// Each team's weight, and each member with the length of its slice.
    teams: Vec<(f64, Vec<(usize, usize)>)>,
}

/// How one piece can be divided.
struct Job<'a> {
    sequential: bool,
    /// `None` if the piece is not split along an axis.
    slicer: Option<Slicer<'a>>,
    /// Zero if it goes to the holders.
    team: usize,
}

pub(super) fn place(
    graph: &Arc<Graph>,
    choices: &Choices,
    machines: &Machines,
) -> Result<Compiled, PlanError> {
    if machines.nodes.is_empty() {
        return Err(PlanError("there is no node to run on".into()));
    }
    super::choices::on_one_node(
        graph,
        choices.pieces.iter().map(|piece| (piece.stages.clone(), piece.span)),
    )?;
    let mut machines = machines.clone();
    if Circuit::of(machines.nodes.len()).is_some() {
        machines.nodes.sort_by_key(|node| seat(node.id));
    }
    let machines = &machines;
    let jobs =
        choices.pieces.iter().map(|piece| Job::new(graph, piece, machines)).collect::<Result<Vec<_>, _>>()?;
    let plan = |staffings: Vec<Staffing>| {
        let pieces = choices.pieces.iter().zip(&jobs).zip(staffings).enumerate();
        let pieces = pieces.map(|(index, ((piece, job), staffing))| Piece {
            stages: piece.stages.clone(),
            span: piece.span,
            tile: piece.tile,
            crew: job.crew(&staffing, index, machines),
        });
        Compiled::new(graph.clone(), Plan { pieces: pieces.collect() })
    };

    // What a piece costs depends on how it is divided, so a draft by processor alone comes first.
    let processors: Vec<f64> = machines.nodes.iter().map(|node| node.capacity().processor).collect();
    let draft = plan(jobs.iter().map(|job| job.staff(&processors, machines)).collect())?;
    if jobs.iter().all(|job| job.team == 0) {
        return Ok(draft);
    }
    let ledger = Ledger::new(&draft, machines);
    let capacity = machines.nodes.iter().map(Machine::capacity).fold(Load::default(), |sum, node| sum + node);
    let (mut low, mut high) =
        (0.0, capacity.affords(ledger.nodes.iter().fold(ledger.holding, |sum, &node| sum + node)));
    let mut best = None;
    for _ in 0..10 {
        let rate = f64::midpoint(low, high);
        match fit(&jobs, &ledger, machines, rate) {
            Some(staffings) => (low, best) = (rate, Some(staffings)),
            None => high = rate,
        }
    }
    best.map_or(Ok(draft), plan)
}

/// Staffs every piece for `rate` positions a second, if there is room. Sequential pieces choose first, since
/// they need fast cores; then holding, since it alone needs disks; and other pieces fill what is left.
fn fit(jobs: &[Job], ledger: &Ledger, machines: &Machines, rate: f64) -> Option<Vec<Staffing>> {
    let mut free: Vec<Load> = machines.nodes.iter().map(Machine::capacity).collect();
    let mut staffings = vec![Staffing::default(); jobs.len()];
    let mut staff = |sequential: bool, free: &mut [Load]| {
        for (index, job) in
            jobs.iter().enumerate().filter(|(_, job)| job.sequential == sequential && job.team > 0)
        {
            let cost = ledger.pieces[index].load;
            let abilities = free.iter().zip(&machines.nodes).map(|(free, node)| {
                let one_core = if sequential { node.core_speed() / cost.processor } else { f64::INFINITY };
                // Between equal cores, the node with more left over wins, so that pieces do not pile up.
                free.affords(cost).min(one_core) + 1e-6 * free.affords(cost)
            });
            staffings[index] = job.staff(&abilities.collect::<Vec<_>>(), machines);
            staffings[index].fractions().for_each(|(node, fraction)| free[node] += cost * (-rate * fraction));
        }
    };
    staff(true, &mut free);
    let can_hold: f64 = free.iter().map(|free| free.affords(ledger.holding)).sum();
    if can_hold < rate {
        return None;
    }
    free.iter_mut()
        .for_each(|free| *free += ledger.holding * (-rate * free.affords(ledger.holding) / can_hold));
    staff(false, &mut free);
    free.iter().flat_map(|free| free.amounts()).all(|amount| amount >= 0.0).then_some(staffings)
}

impl<'a> Job<'a> {
    fn new(graph: &'a Graph, piece: &'a PieceChoice, machines: &'a Machines) -> Result<Job<'a>, PlanError> {
        let sequential = is_sequential(graph, &piece.stages);
        Ok(match &piece.split {
            Split::Holders => Job { sequential, slicer: None, team: 0 },
            Split::Whole => Job { sequential, slicer: None, team: 1 },
            Split::Axis { axis: name, team } => {
                let found =
                    independent_axes(graph, &piece.stages).into_iter().find(|axis| axis.name == *name);
                let title = || crate::check::title(graph, &piece.stages);
                let axis = found.ok_or_else(|| {
                    PlanError(format!("piece `{}` cannot be split along `{name}`", title()))
                })?;
                let slicer = Slicer::new(graph, &piece.stages, axis, machines);
                Job { sequential, team: (*team).clamp(1, slicer.most_slices()), slicer: Some(slicer) }
            }
        })
    }

    /// Divides the piece in proportion to each node's ability.
    fn staff(&self, abilities: &[f64], machines: &Machines) -> Staffing {
        if self.team == 0 {
            return Staffing::default();
        }
        let abilities: Vec<f64> = abilities.iter().map(|ability| ability.clamp(1e-30, 1e30)).collect();
        let mut nodes: Vec<usize> = (0..abilities.len()).collect();
        if self.sequential {
            nodes.sort_by(|&a, &b| abilities[b].total_cmp(&abilities[a]));
            nodes.truncate(self.team);
            let (good, speed) = (nodes[nodes.len() / 4], |node: usize| machines.nodes[node].core_speed());
            nodes.retain(|&node| {
                abilities[node] >= MIN_ABILITY * abilities[good] && speed(node) >= MIN_SPEED * speed(good)
            });
            nodes.sort_unstable();
        }
        // Members are taken by their place, not their speed, so that a change of speed moves no node between teams.
        let count = nodes.len().div_ceil(self.team);
        let teams = (0..count).map(|team| {
            let members: Vec<usize> = match Circuit::of(abilities.len()) {
                Some(_) => nodes[team * nodes.len() / count..(team + 1) * nodes.len() / count].to_vec(),
                None => nodes.iter().copied().skip(team).step_by(count).collect(),
            };
            let weights: Vec<f64> = members.iter().map(|&node| abilities[node]).collect();
            let lens = self.slicer.as_ref().map_or(vec![1], |slicer| slicer.cut(&weights));
            let whole: usize = lens.iter().sum();
            let slices = Vec::from_iter(members.into_iter().zip(lens).filter(|&(_, len)| len > 0));
            let paces = slices.iter().map(|&(node, len)| abilities[node] * whole as f64 / len as f64);
            (paces.fold(f64::INFINITY, f64::min), slices)
        });
        Staffing { teams: teams.collect() }
    }

    fn crew(&self, staffing: &Staffing, piece: usize, machines: &Machines) -> Crew {
        if self.team == 0 {
            return Crew::Holders;
        }
        let count = machines.nodes.len();
        let heaviest = staffing.teams.iter().map(|(weight, _)| *weight).fold(0.0, f64::max);
        // A standby for a slice must keep that slice's tables, so only whole units can have several for nothing.
        let turns = if self.team == 1 && !self.sequential { STANDBYS.min(count - 1).max(1) } else { 1 };
        let mut teams = Vec::new();
        // A sequential piece is not dealt, and is best relieved by nodes that are not already in its team.
        let is_circuit = Circuit::of(count).is_some() && !self.sequential;
        for turn in 0..turns {
            // Each piece and turn looks a different way round the nodes, so a lost node's work goes to several.
            let reach = if is_circuit { STANDBY_REACH } else { (count - 1).max(1) };
            let step = 1 + (piece * STANDBYS + turn + count / 2) % reach;
            for (weight, slices) in &staffing.teams {
                let mut start = 0;
                let shards = slices.iter().map(|&(node, len)| {
                    let range = start..start + len;
                    start = range.end;
                    let axis = self.slicer.iter().map(|it| &it.axis).filter(|axis| len < axis.len);
                    let places = [node, (node + step) % count];
                    Shard {
                        slice: Slice(axis.map(|axis| (axis.name.clone(), range.clone())).collect()),
                        nodes: places.iter().take(count).map(|&place| machines.nodes[place].id).collect(),
                    }
                });
                let share =
                    if self.sequential { 1 } else { (weight / heaviest * LARGEST_SHARE).round() as u32 };
                teams.push(Team { share, shards: shards.collect() });
            }
        }
        teams.retain(|team| team.share > 0);
        if is_circuit {
            teams.sort_by_key(|team| seat(team.shards[0].nodes[0]));
        }
        Crew::Teams(teams)
    }
}

impl Staffing {
    /// Each node with the fraction of the whole piece that it does.
    fn fractions(&self) -> impl Iterator<Item = (usize, f64)> {
        let total: f64 = self.teams.iter().map(|(weight, _)| weight).sum();
        self.teams.iter().flat_map(move |(weight, slices)| {
            let whole: usize = slices.iter().map(|(_, len)| len).sum();
            slices.iter().map(move |&(node, len)| (node, weight / total * len as f64 / whole as f64))
        })
    }
}
