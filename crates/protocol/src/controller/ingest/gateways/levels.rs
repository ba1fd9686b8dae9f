//! Judges the feeds' levels. Only the controller sees them all, and so knows what is usual.

use std::collections::BTreeMap;

use crate::wire::gateway::LevelFault;
use crate::wire::status::GatewayStatus;

/// Four bits that are set as they should be clip about 2% of the time, and more bits far less.
const MAX_CLIPPED: f32 = 0.03;
/// Of the median feed's power.
const MIN_POWER: f32 = 0.1;

/// Gives each feed its fault. It is compared with the feeds of the same input and part of the band.
pub fn judge(gateways: &mut [GatewayStatus]) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for GatewayStatus { input, other_axes, levels, .. } in gateways {
        groups.entry((&*input, other_axes.0.get("channel"))).or_default().extend(levels);
    }
    for levels in groups.values_mut() {
        levels.sort_by(|one, other| one.power.total_cmp(&other.power));
        let median = levels.get(levels.len() / 2).map_or(0.0, |it| it.power);
        for level in levels {
            level.fault = match level.power <= MIN_POWER * median {
                _ if level.clipped > MAX_CLIPPED => Some(LevelFault::Clipping),
                is_weak => is_weak.then_some(LevelFault::Weak),
            };
        }
    }
}
