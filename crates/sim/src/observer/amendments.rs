//! Follows the amendments that the control store has taken, to know what each output must come to.

use retune_graph::{Position, Slice, TableVersion};
use retune_protocol::amended;
use retune_protocol::limits::MAX_TOKEN;
use retune_protocol::request::Addition;
use retune_protocol::view::{Amendment, View};

use super::output::Read;
use super::{Observer, Promise, Record, end_of};
use crate::Tally;
use crate::process::build;
use crate::scenario::{AMPLE, Reading};

/// A guest that the operator has asked for.
pub struct Invited {
    pub addition: Addition,
    pub tables: Vec<TableVersion>,
}

impl Observer {
    pub fn amendments_committed(&mut self, view: &View, tally: &mut Tally) {
        let Some(run) = view.run_id() else { return };
        let record = &mut self.runs[run.0 as usize - 1];
        let mut wrong = None;
        for entry in view.amendments.log.iter().skip(record.revision) {
            record.revision += 1;
            match &entry.amendment {
                Amendment::Add(guest) => {
                    tally.guests += 1;
                    match record.invited.take().filter(|it| it.addition.id == guest.id) {
                        Some(it) if it.addition.at.is_none_or(|at| at == guest.from) => {
                            record.admit(it, &entry.amendment)
                        }
                        _ => {
                            wrong = Some(format!(
                                "`{}` joined twice, too late, or at another position",
                                guest.name
                            ))
                        }
                    }
                }
                Amendment::Remove { at, .. } => {
                    tally.removals += 1;
                    let saving = view.marks.saving.as_ref().map_or(Position(0), |&(position, _)| position);
                    tally.removals_under_a_snapshot += u64::from(*at < saving);
                    record.apply(&entry.amendment);
                }
                // The reference must still run what was retired.
                Amendment::Retire { .. } => tally.retirements += 1,
            }
        }
        wrong.into_iter().for_each(|what| self.violate(Promise::AtMostOnce, what));
    }
}

impl Record {
    fn admit(&mut self, invited: Invited, amendment: &Amendment) {
        for output in
            self.graph.outputs.len()..self.graph.outputs.len() + invited.addition.subscriptions.len()
        {
            self.workload.readings.push(Reading {
                output,
                slice: Slice::default(),
                buffered_bytes: AMPLE as usize,
                is_best_effort: invited.addition.is_best_effort,
                ..self.workload.readings[0].clone()
            });
        }
        self.tables.extend(invited.tables.into_iter().map(|version| vec![version]));
        self.apply(amendment);
    }

    fn apply(&mut self, amendment: &Amendment) {
        self.graph = amended(&self.graph, amendment, build).expect("the controller has applied it");
        let ends = Vec::from_iter((0..self.graph.inputs.len()).map(|input| end_of(&self.workload, input)));
        let end = self.graph.front(Position(MAX_TOKEN), &ends);
        for (index, plan) in self.workload.readings.iter().enumerate() {
            let tokens = self.graph.output_before(&end, plan.output);
            match self.readings.get_mut(index) {
                Some(read) => read.tokens = tokens,
                None => self.readings.push(Read::new(tokens)),
            }
        }
    }
}
