package history

import (
	"fmt"
	"strings"
)

// encodeStatements returns write in PartiQL. Each action must have a condition,
// and that of a Put must be IsAbsent.
func (e encoder) encodeStatements(id int64, write *Write) (operation string, body object) {
	statements := make([]object, len(write.Actions))
	for i := range write.Actions {
		text, parameters := e.encodeStatement(id, &write.Actions[i])
		if write.ReturnValues != "" {
			text += " RETURNING " + strings.NewReplacer("UPDATED", "MODIFIED", "_", " ").Replace(write.ReturnValues) + " *"
		}
		statements[i] = object{"Statement": text, "Parameters": parameters}
		if write.ReturnsItems {
			statements[i]["ReturnValuesOnConditionCheckFailure"] = "ALL_OLD"
		}
	}
	if write.Token == ClientRequestToken {
		return "ExecuteTransaction", object{"ClientRequestToken": e.getToken(id), "TransactStatements": statements}
	}
	return "ExecuteStatement", statements[0]
}

func (e encoder) encodeStatement(id int64, action *Action) (text string, parameters []object) {
	bind := func(value object) string {
		parameters = append(parameters, value)
		return "?"
	}
	tableName := e.getTableName(action.Key.Table)
	switch action.Kind {
	case Put:
		text = fmt.Sprintf(`INSERT INTO %q VALUE {'pk': '%s', 'sk': '%s', 'version': 1, 'balance': %d, 'writer': %d`,
			tableName, action.Key.Partition, action.Key.Sort, action.Delta, id)
		visitOptionalAttributes(id, action, func(name string, value object) { text += fmt.Sprintf(", '%s': %s", name, bind(value)) })
		return text + "}", parameters
	case Update:
		text = fmt.Sprintf(`UPDATE %q SET "version" = "version" + 1 SET balance = balance + %s SET writer = %d`, tableName, bind(encodeNumber(action.Delta)), id)
		visitOptionalAttributes(id, action, func(name string, value object) { text += fmt.Sprintf(" SET %s = %s", name, bind(value)) })
	case Delete:
		text = fmt.Sprintf("DELETE FROM %q", tableName)
	case ConditionCheck:
		text = fmt.Sprintf("SELECT * FROM %q", tableName)
	}
	text += fmt.Sprintf(" WHERE pk = %s AND sk = '%s'", bind(encodeString(action.Key.Partition)), action.Key.Sort)
	switch condition := action.Condition; {
	case condition.MinBalance != 0:
		text += " AND balance >= " + bind(encodeNumber(condition.MinBalance))
	case condition.Status != "":
		text += " AND item_status = " + bind(encodeString(condition.Status))
	case condition.Version != 0:
		text += ` AND "version" = ` + bind(encodeNumber(condition.Version))
	}
	if action.Kind == ConditionCheck {
		return "EXISTS(" + text + ")", parameters
	}
	return text, parameters
}

// convertToStatements adds the conditions that PartiQL implies.
func (w *Write) convertToStatements() {
	w.IsPartiQL = true
	for i := range w.Actions {
		if action := &w.Actions[i]; action.Condition == (Condition{}) {
			action.Condition = Condition{IsAbsent: action.Kind == Put, IsPresent: action.Kind != Put}
		}
	}
}
