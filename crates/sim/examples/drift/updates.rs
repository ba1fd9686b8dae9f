//! An operator who changes tables as the scenario says.

use retune_graph::{Graph, Position};
use retune_harness::scenario::Updates;
use retune_protocol::Operator;
use retune_protocol::request::Request;
use retune_protocol::view::TableEntry;

use crate::node::zeros;

#[derive(Default)]
pub struct Updater {
    begun: usize,
    /// The request that awaits a reply, with the version and its position if that is still to be set.
    awaited: Option<(u64, Option<(TableEntry, Option<Position>)>)>,
    pub refused: usize,
}

impl Updater {
    /// `position` says what falls due at a time.
    pub fn step(
        &mut self,
        operator: &mut Operator,
        updates: &Updates,
        graph: &Graph,
        time: f64,
        position: impl Fn(f64) -> Position,
    ) {
        let Some(run) = operator.outlook().view.run_id() else { return };
        if let Some((id, _)) = self.awaited {
            let Some(reply) = operator.reply(id) else { return };
            self.refused += usize::from(reply.is_err());
            if let (Some((_, Some((entry, at)))), Ok(_)) = (self.awaited.take(), reply) {
                operator.upload(run, entry.hash, zeros(entry.bytes));
                self.awaited =
                    Some((operator.request(Request::SetTable { run, update: entry.update, at }), None));
            }
        } else if self.begun < updates.count && time >= updates.first + self.begun as f64 * updates.every {
            let table =
                graph.table(&updates.tables[self.begun % updates.tables.len()]).expect("such a table");
            self.begun += 1;
            let update = (graph.tables.len() + self.begun) as u64;
            let (hash, bytes, origin) = ([update as u8; 32], graph[table].shape.bytes(), String::new());
            let entry =
                TableEntry { update, table: table.0, hash, bytes, origin, from: None, expired: false };
            let at = updates.ahead.map(|ahead| position(time + ahead));
            let id = operator.request(Request::StageTable { run, entry: entry.clone() });
            self.awaited = Some((id, Some((entry, at))));
        }
    }
}
