//! Plans as files that people can read and edit, in TOML or JSON, with stages called by name.

use std::collections::BTreeMap;

use retune_graph::{Graph, Slice, StageId, parse_untrusted_toml};
use serde::{Deserialize, Serialize};

use crate::{Crew, NodeId, Piece, Plan, PlanError, Shard, Team};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PlanFile {
    pieces: Vec<PieceEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PieceEntry {
    stages: Vec<String>,
    /// A frame, if left out.
    span: Option<u64>,
    /// The span, if left out.
    tile: Option<u64>,
    /// With none, the piece goes to the holders of its input.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    teams: Vec<TeamEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TeamEntry {
    share: Option<u32>,
    shards: Vec<ShardEntry>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShardEntry {
    nodes: Vec<NodeId>,
    /// The start and end of each axis that is not taken whole.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    slice: BTreeMap<String, [usize; 2]>,
}

impl Plan {
    /// Reads what [`Plan::to_toml`] or [`Plan::to_json`] wrote. [`crate::Compiled::new`] checks the result.
    pub fn parse(text: &str, graph: &Graph) -> Result<Plan, PlanError> {
        let file = if text.trim_start().starts_with('{') {
            serde_json::from_str::<PlanFile>(text).map_err(|error| error.to_string())
        } else {
            parse_untrusted_toml(text, |text| toml::from_str(text).map_err(|error| error.to_string()))
                .unwrap_or_else(|error| Err(error.to_string()))
        };
        let file = file.map_err(|error| PlanError(format!("this is not a plan: {error}")))?;
        Ok(Plan {
            pieces: file.pieces.into_iter().map(|piece| piece.resolve(graph)).collect::<Result<_, _>>()?,
        })
    }

    pub fn to_json(&self, graph: &Graph) -> String {
        serde_json::to_string_pretty(&PlanFile::new(self, graph)).expect("a plan has only names and numbers")
    }

    /// Laid out by hand, to keep each shard on one line.
    pub fn to_toml(&self, graph: &Graph) -> String {
        fn inline(value: &impl Serialize) -> String {
            toml::Value::try_from(value).expect("a plan has only names and numbers").to_string()
        }
        let mut sections = Vec::new();
        for (entry, piece) in PlanFile::new(self, graph).pieces.iter().zip(&self.pieces) {
            let stages = inline(&entry.stages);
            sections.push(format!(
                "[[pieces]]\nstages = {stages}\nspan = {}\ntile = {}\n",
                piece.span, piece.tile
            ));
            for (entry, team) in entry.teams.iter().zip(piece.crew.teams()) {
                let shards: String =
                    entry.shards.iter().map(|shard| format!("    {},\n", inline(shard))).collect();
                sections.push(format!("[[pieces.teams]]\nshare = {}\nshards = [\n{shards}]\n", team.share));
            }
        }
        sections.join("\n")
    }
}

impl PlanFile {
    fn new(plan: &Plan, graph: &Graph) -> PlanFile {
        let shard = |shard: &Shard| ShardEntry {
            nodes: shard.nodes.clone(),
            slice: shard
                .slice
                .0
                .iter()
                .map(|(axis, range)| (axis.clone(), [range.start, range.end]))
                .collect(),
        };
        let team = |team: &Team| TeamEntry {
            share: Some(team.share),
            shards: team.shards.iter().map(shard).collect(),
        };
        let pieces = plan.pieces.iter().map(|piece| PieceEntry {
            stages: piece.stages.iter().map(|&stage| graph[stage].name.clone()).collect(),
            span: Some(piece.span),
            tile: Some(piece.tile),
            teams: piece.crew.teams().iter().map(team).collect(),
        });
        PlanFile { pieces: pieces.collect() }
    }
}

impl PieceEntry {
    fn resolve(self, graph: &Graph) -> Result<Piece, PlanError> {
        let stage = |name: &String| {
            graph.stages.iter().position(|stage| stage.name == *name).map(StageId).ok_or_else(|| {
                let names: Vec<_> = graph.stages.iter().map(|stage| stage.name.as_str()).collect();
                PlanError(format!("the program has no stage `{name}`: choose from {}", names.join(", ")))
            })
        };
        let mut stages = self.stages.iter().map(stage).collect::<Result<Vec<_>, _>>()?;
        stages.sort_unstable();
        let shard = |shard: ShardEntry| Shard {
            slice: Slice(shard.slice.into_iter().map(|(axis, [start, end])| (axis, start..end)).collect()),
            nodes: shard.nodes,
        };
        let team = |team: TeamEntry| Team {
            share: team.share.unwrap_or(1),
            shards: team.shards.into_iter().map(shard).collect(),
        };
        let crew = if self.teams.is_empty() {
            Crew::Holders
        } else {
            Crew::Teams(self.teams.into_iter().map(team).collect())
        };
        let span = self.span.unwrap_or(graph.frame);
        Ok(Piece { stages, span, tile: self.tile.unwrap_or(span), crew })
    }
}
