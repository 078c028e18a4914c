// Paging through a list whose request takes `after`.

import { $, html } from "./view.js";

// pager adds its buttons to a heading. refresh must ask for `after()`, and tell `shows` what it got.
// That is false for a later page that has emptied, and turns back.
export function pager(id, pageSize, position, refresh) {
  const starts = [];
  let last;
  const button = (label, turn) => {
    const made = html("button", { hidden: "", "data-page": label }, label);
    made.onclick = () => {
      turn();
      made.hidden = true;
      refresh();
    };
    return made;
  };
  const [previous, next] = [button("Previous", () => starts.pop()), button("Next", () => starts.push(last))];
  $(id).after(" ", previous, " ", next);
  return {
    after: () => starts.at(-1),
    reset: () => starts.splice(0),
    shows(items) {
      if (items.length === 0 && starts.length > 0) {
        starts.pop();
        refresh();
        return false;
      }
      last = items.length > 0 && position(items.at(-1));
      previous.hidden = starts.length === 0;
      next.hidden = items.length < pageSize;
      return true;
    },
  };
}
