package state

import (
	"quarry.example/quarry/api/quarryv1"
	"quarry.example/quarry/internal/transport/refusal"
	"quarry.example/quarry/region"
	"quarry.example/quarry/server/internal/replica/state/rules"
	"quarry.example/quarry/server/internal/replica/state/stores"
)

func (m *Machine) reportStore(s rules.Step, request *quarryv1.ReportStoreRequest) (*quarryv1.ReportStoreResponse, error) {
	response, err := m.registry.Report(s, request)
	if err == nil {
		m.surveys.Hear(s, request, response)
	}
	return response, err
}

func (m *Machine) removeStore(s rules.Step, request *quarryv1.RemoveStoreRequest) (*quarryv1.RemoveStoreResponse, error) {
	if !request.GetGiveUpKeys() {
		if err := m.surveys.CheckSpares(request.GetStore()); err != nil {
			return nil, err
		}
	}
	response, err := m.registry.Remove(s, request)
	if err == nil {
		m.surveys.NoteRemoval(request)
	}
	return response, err
}

// HasSpares says whether a store's last report showed a spare.
func (m *Machine) HasSpares(store uint64) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.registry.HasSpares(store)
}

// SurveyDue says why a survey is needed, if the tables show that.
func (m *Machine) SurveyDue() string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.surveys.Due()
}

// RefusedStores returns the stores that say that the map keeps refusing their regions.
func (m *Machine) RefusedStores() []uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.surveys.Refused()
}

// SurveyView is what a leader needs to conduct a survey, as of one log position.
type SurveyView struct {
	*quarryv1.SurveyState
	Closed, HasClaims bool
	IntactFrom        region.Timestamp
	// Lost has what each store had taken that has been given up since the last plan.
	Lost map[uint64]stores.Taken
	// Summary is the last plan's encoded PlanSummary, if it has one.
	Summary []byte
	// These are set while a survey is under way. Unable are the stores that have said that they answer none.
	Roster []stores.Member
	Unable []uint64
	// In a closed cluster, Gone are the stores that were removed after the backup, and Omitted those that the operator has overlooked.
	Gone, Omitted []uint64
	// AcceptsOld says that the operator has let a closed cluster's folders be old copies.
	AcceptsOld bool
}

// Survey returns the view of the present position.
func (m *Machine) Survey() SurveyView {
	m.mu.RLock()
	defer m.mu.RUnlock()
	view := SurveyView{SurveyState: m.surveys.State(), Closed: m.registry.Closed(), HasClaims: m.registry.HasClaims(), IntactFrom: m.surveys.IntactFrom()}
	if view.Summary = m.surveys.Summary(); view.GetSurvey() != 0 {
		view.Roster, view.Unable = m.registry.Roster(), m.surveys.Unable()
		view.Gone, view.Omitted, view.Lost = m.registry.Gone(), m.registry.Omitted(), m.surveys.Lost()
		view.AcceptsOld = m.registry.Closure().GetAcceptOldFolders()
	}
	return view
}

// Respondent returns where surveys stand, and a store's place on the roster. It fails unless session is that store's process.
func (m *Machine) Respondent(store, session uint64) (*quarryv1.SurveyState, stores.Member, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	member, listed := m.registry.Member(store)
	err := m.registry.CheckProcess(store, session)
	if err == nil && (!listed || member.Registration == 0) {
		err = refusal.NotFound.Because("store %d has not been named, or has not registered", store)
	}
	return m.surveys.State(), member, err
}

// PlanPage returns a page of a store's part of the last plan. The state does not know its cluster's ID.
func (m *Machine) PlanPage(cluster, store uint64, index int) *quarryv1.GetPlanResponse {
	m.mu.RLock()
	finish := m.surveys.Page(store, index)
	m.mu.RUnlock()
	return finish(cluster)
}
