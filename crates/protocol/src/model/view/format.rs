//! The mark that says how the view is encoded in the control store. The encoding does not describe itself, so
//! another release's entries could be misread without any error.

/// From this format on, the [`ClusterVersion`](super::ClusterVersion) says which releases may use the store. Raising
/// the mark would keep the previous release from taking over again during an upgrade. The first format had no mark.
const FORMAT: u8 = 10;
/// Format 9 only lacks some sections, whose defaults assume nothing. Its release must refuse our stores: it would
/// acknowledge blocks on one host, and leave the [`Spread`](super::Spread) saying that none were.
const OLDEST_FORMAT: u8 = 9;
const KEY: &str = "format";

#[derive(Debug, thiserror::Error)]
#[error(
    "the control store was written by another release of retune, and has been left as it is; read all output with \
     that release, and then start this one with the control store and the nodes' folders empty"
)]
pub struct OtherFormat;

pub(super) fn entry() -> (String, Vec<u8>) {
    (KEY.into(), vec![FORMAT])
}

/// Fails unless the control store that has these entries is empty, or in a format that this release reads.
pub fn check_format(entries: &[(String, Vec<u8>)]) -> Result<(), OtherFormat> {
    let is_readable =
        |(key, value): &(String, Vec<u8>)| key == KEY && matches!(value[..], [OLDEST_FORMAT..=FORMAT]);
    (entries.is_empty() || entries.iter().any(is_readable)).then_some(()).ok_or(OtherFormat)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewVersion;
    use crate::model::view::View;

    #[test]
    fn a_store_with_no_mark_is_refused_unless_it_is_empty() {
        let mut view = View::default();
        view.lineage.edit(ViewVersion(1)).begin_term(7, ViewVersion(1));
        let mut entries = view.update_since(ViewVersion(0)).entries();
        assert!(check_format(&[]).is_ok() && check_format(&entries).is_ok());
        entries.retain(|(key, _)| key != KEY);
        assert!(check_format(&entries).is_err());
    }

    #[test]
    fn the_format_of_the_first_release_is_read_but_no_earlier_or_later_one() {
        let is_read = |format| check_format(&[(KEY.into(), vec![format])]).is_ok();
        assert_eq!([8, 9, FORMAT, FORMAT + 1].map(is_read), [false, true, true, false]);
    }
}
